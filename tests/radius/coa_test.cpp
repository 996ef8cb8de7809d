#include <gmock/gmock.h>

#include "provisioning/radius_records.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {
namespace {

class CoaTest : public testing::Test, protected RadiusGroup {};

TEST_F(CoaTest, RefusesARequestThatALaterOneHasOvertaken) {
  set_session(7);
  const Attribute farm{"User-Name", "farm"};
  const Attribute rate{"Mikrotik-Rate-Limit", "1M"};
  send_request(Code::coa_request, {farm, {"Mikrotik-Rate-Limit", "5M"}, {"Event-Timestamp", "1800000000"}});
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Event-Timestamp", "1799999999"}}), "506");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate}, 5s), "506");
  EXPECT_EQ(read_record().down_rate_kbps(), 5000);
}

TEST_F(CoaTest, ARetransmittedDisconnectRequestEndsOneSession) {
  const std::string request = codec.encode_request({Code::disconnect_request, {{"User-Name", "farm"}}}, 1, random);
  set_session(7);
  EXPECT_EQ(send_datagram(request), "ack");
  EXPECT_FALSE(read_record().has_session());
  set_session(8);
  EXPECT_EQ(send_datagram(request), "ack");
  EXPECT_EQ(read_record().session().id(), 8);
}

TEST_F(CoaTest, FindsOnlyTheCurrentSessionByItsIdentifier) {
  set_session(7);
  Account account;
  account.add_sessions()->set_bundle_session_id(7);
  account.mutable_sessions(0)->set_start_time(0xabc);
  store.write_key(make_account_key(BundleId{1}), account.SerializeAsString());
  EXPECT_EQ(send_request(Code::disconnect_request, {{"Acct-Session-Id", "1-abb"}}), "503");
  EXPECT_EQ(send_request(Code::disconnect_request, {{"Acct-Session-Id", "1-abc"}, {"User-Name", "mill"}}), "503");
  EXPECT_EQ(send_request(Code::disconnect_request, {{"Acct-Session-Id", "1-abc"}, {"NAS-IP-Address", "192.0.2.2"}}),
            "ack");
}

TEST_F(CoaTest, ARefusedRequestChangesNothing) {
  set_session(7);
  const Revision revision = store.get_revision();
  const Attribute farm{"User-Name", "farm"};
  const Attribute rate{"Mikrotik-Rate-Limit", "1M"};
  EXPECT_EQ(send_request(Code::disconnect_request, {farm, rate}), "401");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Filter-Id", "debtors"}}), "401");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"NAS-Port", "2"}}), "503");
  EXPECT_EQ(send_request(Code::coa_request, {rate}), "402");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"NAS-Identifier", "other"}}), "403");
  EXPECT_EQ(send_request(Code::coa_request, {farm, {"Service-Type", "17"}}), "405");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Framed-Route", "10.0.0.0/24"}}), "407");
  EXPECT_EQ(send_request(Code::coa_request, {{"User-Name", "mill"}, rate}), "503");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Framed-IP-Address", "10.0.0.3"}}), "503");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Event-Timestamp", "1799999000"}}), "none");
  EXPECT_EQ(send_request(Code::accounting_request, {farm}), "none");
  EXPECT_EQ(send_datagram(Codec("other").encode_request({Code::disconnect_request, {farm}}, 1, random)), "none");
  const std::string valid = codec.encode_request({Code::disconnect_request, {farm}}, 1, random);
  for (size_t index = 0; index < valid.size(); ++index) {
    std::string changed = valid;
    changed[index] ^= 1;
    EXPECT_EQ(send_datagram(changed), "none");
    EXPECT_EQ(send_datagram(valid.substr(0, index)), "none");
  }
  coa_client.address = IpAddress::from_ipv4(0xc000'0209);
  EXPECT_EQ(send_datagram(valid), "none");
  EXPECT_EQ(store.get_revision(), revision);
}

TEST_F(CoaTest, RequiresAMessageAuthenticatorOnlyByTheSetting) {
  const Packet request{Code::disconnect_request,
                       {{"User-Name", "farm"}, {"NAS-Port", "1"}, {"Calling-Station-Id", "farm"}},
                       /*has_message_authenticator=*/false};
  set_session(7);
  options.requires_message_authenticator = true;
  EXPECT_EQ(send_datagram(codec.encode_request(request, 1, random)), "none");
  options.requires_message_authenticator.reset();
  EXPECT_EQ(send_datagram(Codec("other").encode_request(request, 1, random)), "none");
  EXPECT_TRUE(read_record().has_session());
  EXPECT_EQ(send_datagram(codec.encode_request(request, 1, random)), "ack");
  EXPECT_FALSE(read_record().has_session());
}

TEST_F(CoaTest, ABlockSuspendsUntilAnAnswerHasNone) {
  const Attribute block{"Mikrotik-Address-List", "Reject_1"};
  apply_answer({Code::access_accept});
  set_session(7);
  EXPECT_EQ(send_request(Code::coa_request, {{"User-Name", "farm"}, block, {"Mikrotik-Rate-Limit", "64k"}}), "ack");
  EXPECT_TRUE(read_record().is_suspended());
  apply_answer({Code::access_accept, {block}});
  EXPECT_TRUE(read_record().is_suspended());
  apply_answer({Code::access_accept});
  EXPECT_FALSE(read_record().is_suspended());
}

TEST_F(CoaTest, AppliesTheRateBesideAnIgnoredAttribute) {
  options.ignored_attributes = {"Mikrotik-Address-List"};
  set_session(7);
  EXPECT_EQ(send_request(Code::coa_request,
                         {{"User-Name", "farm"}, {"Mikrotik-Address-List", "gold"}, {"Mikrotik-Rate-Limit", "3M"}}),
            "ack");
  EXPECT_EQ(read_record().down_rate_kbps(), 3000);
}

}  // namespace
}  // namespace stackbond::radius
