#include <gmock/gmock.h>

#include "provisioning/radius_records.h"
#include "provisioning/subscriber_csv.h"
#include "radius/subscriber_update.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AuthorizationTest : public testing::Test, protected RadiusGroup {
 protected:
  AnswerResult accept_farm(std::vector<Attribute> attributes) {
    return apply_answer({Code::access_accept, std::move(attributes)});
  }

  Authorization read_authorization() {
    return parse_ledger_record<Authorization>(store.read_key(make_authorization_key(BundleId{1})));
  }

  // Each makes an answer one that is not fully understood.
  const std::vector<Attribute> unusable_attributes_{
      {"Framed-IP-Address", "10.0.0.3"}, {"Framed-IP-Address", "192.0.2.77"}, {"Framed-Route", "10.0.0.0/24"},
      {"Framed-Route", "203.0.113.0"},   {"Mikrotik-Rate-Limit", "nan"},      {"Mikrotik-Rate-Limit", "1M/"},
      {"WISPr-Bandwidth-Max-Up", "400"}, {"Filter-Id", "block-smtp"},         {"Mikrotik-Address-List", "debtors"},
      {"Vendor-2636-Attr-1", "0x01"}};
};

TEST_F(AuthorizationTest, AppliesAnAnswerAndRemovesWhatDisappearsFromIt) {
  accept_farm({{"Framed-IP-Address", "10.0.1.9"},
               {"Framed-Route", "203.0.113.0/29 0.0.0.0 1"},
               {"Delegated-IPv6-Prefix", "2001:db8:5::/56"},
               {"Mikrotik-Rate-Limit", "512k/1.5M 1M/2M"}});
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.0.1.9"));
  EXPECT_THAT(read_record().routed_prefixes(), ElementsAre("2001:db8:5::/56", "203.0.113.0/29"));
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(512U, 1500U));
  accept_farm({{"Framed-IP-Address", "255.255.255.254"}, {"WISPr-Bandwidth-Max-Down", "2000000"}});
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.0.1.9"));
  EXPECT_THAT(read_record().routed_prefixes(), IsEmpty());
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(0U, 2000U));
}

TEST_F(AuthorizationTest, ANewRateKeepsTheOperatorsOtherSettings) {
  accept_farm({});
  apply_changes(ledger, {{.name = "farm", .up_rate_kbps = 700, .is_suspended = true}});
  accept_farm({{"WISPr-Bandwidth-Max-Down", "2000000"}});
  EXPECT_TRUE(read_record().is_suspended());
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(700U, 2000U));
}

TEST_F(AuthorizationTest, TheEndOfACoaRestoresOnlyWhatItHasReplacedWithoutAnAnswer) {
  const auto prefixes = parse_prefix_list("203.0.113.0/29");
  apply_changes(ledger, {{.name = "farm", .routed_prefixes = prefixes, .down_rate_kbps = 2048, .up_rate_kbps = 700}});
  set_session(7);
  send_request(Code::coa_request,
               {{"User-Name", "farm"}, {"Mikrotik-Rate-Limit", "1M"}, {"Framed-Route", "203.0.113.8/29"}});
  EXPECT_THAT(read_record().quarantined_bindings(), IsEmpty());
  std::istringstream file(format_subscriber_csv(list_subscribers(ledger, {}), ','));
  std::vector<SubscriberChange> rows = read_subscriber_csv(file, "export", {.ignored_columns = {"public_key"}});
  EXPECT_EQ(apply_changes(ledger, rows).changed_count, 0);
  apply_changes(ledger, {{.name = "farm", .up_rate_kbps = 1000, .is_suspended = true}});
  apply_changes(ledger, {{.name = "farm", .is_suspended = false}});
  set_session(7);
  EXPECT_THAT(end_expired_coas(ledger, {BundleId{1}}), IsEmpty());
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(1000U, 2048U));
  EXPECT_THAT(read_record().routed_prefixes(), ElementsAre("203.0.113.0/29"));
  EXPECT_THAT(read_record().quarantined_bindings(), ElementsAre("203.0.113.8/29"));
}

TEST_F(AuthorizationTest, TheFirstAnswerKeepsAnOperatorsSuspension) {
  apply_changes(ledger, {{.name = "farm", .is_suspended = true}});
  accept_farm({{"Mikrotik-Rate-Limit", "20M"}});
  EXPECT_EQ(read_record().down_rate_kbps(), 20'000);
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, TheFirstAnswerResumesASubscriberThatWasAddedAsSuspended) {
  const auto [id, record] =
      add_subscribers(ledger, {{.name = "new", .public_key = Key{3}, .is_suspended = true}}).front();
  apply_changes(ledger, {{.name = "new", .up_rate_kbps = 700}});
  SubscriberSnapshot snapshot = read_snapshots(ledger, {id}).front();
  EXPECT_EQ(plan_acceptance(snapshot, {}, {}, /*is_coa_newer=*/false, {}).is_suspended, false);
}

TEST_F(AuthorizationTest, AnAuthorizationFromABackupDoesNotUndoASuspension) {
  accept_farm({});
  apply_changes(ledger, {{.name = "farm", .is_suspended = true}});
  store.write_key(make_authorization_key(BundleId{1}), "");
  accept_farm({});
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, AdoptsTheAnswerAndTheCoaOfAnEarlierRelease) {
  apply_changes(ledger, {{.name = "farm", .down_rate_kbps = 1000, .is_suspended = true}});
  Authorization authorization;
  authorization.mutable_answer()->set_is_suspended(false);
  authorization.mutable_answer()->set_down_rate_kbps(2000);
  authorization.mutable_coa_settings()->set_down_rate_kbps(1000);
  authorization.set_coa_session_id(7);
  store.write_key(make_authorization_key(BundleId{1}), authorization.SerializeAsString());
  accept_farm({{"WISPr-Bandwidth-Max-Down", "2000000"}});
  EXPECT_TRUE(read_record().is_suspended());
  EXPECT_EQ(read_record().down_rate_kbps(), 2000);
}

TEST_F(AuthorizationTest, TheSameAnswerWritesNothing) {
  accept_farm({{"Mikrotik-Rate-Limit", "1M"}});
  const Revision revision = store.get_revision();
  accept_farm({{"Mikrotik-Rate-Limit", "1000k/1000000"}, {"Framed-Protocol", "1"}});
  EXPECT_EQ(store.get_revision_outside(std::string(leader_fence_key)), revision);
}

TEST_F(AuthorizationTest, ABlockSuspendsAndKeepsTheSettings) {
  for (const Attribute& block : std::vector<Attribute>{{"Mikrotik-Address-List", "Reject_1"},
                                                       {"Mikrotik-Address-List", "SpLBL_blocked"},
                                                       {"Filter-Id", "Delinquent"},
                                                       {"Framed-Pool", "expired"},
                                                       {"Framed-IP-Address", "10.250.25.7"}}) {
    options.ignored_attributes = {"Filter-Id"};
    EXPECT_FALSE(accept_farm({{"Mikrotik-Rate-Limit", "20M"}}).is_refused);
    EXPECT_FALSE(read_record().is_suspended());
    EXPECT_EQ(read_authorization().block_cause(), "");
    EXPECT_TRUE(accept_farm({block, {"Mikrotik-Group", "portal"}}).is_refused);
    EXPECT_TRUE(read_record().is_suspended());
    EXPECT_EQ(read_record().down_rate_kbps(), 20'000);
    EXPECT_THAT(read_authorization().block_cause(), HasSubstr(block.value));
    EXPECT_EQ(read_authorization().error(), "");
  }
}

TEST_F(AuthorizationTest, ASelectedBlockRestrictsAndARejectStillSuspends) {
  options.restrict_on = {"Filter-Id=Delinquent"};
  options.restrict_addresses = {parse_prefix("10.250.25.0/24")};
  const auto read_state = [this] { return std::pair(read_record().is_restricted(), read_record().is_suspended()); };
  for (const Attribute& block : {Attribute{"Filter-Id", "Delinquent"}, {"Framed-IP-Address", "10.250.25.7"}}) {
    accept_farm({block, {"Framed-Pool", "expired"}});
    EXPECT_EQ(read_state(), std::pair(true, false));
    EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.0.0.2"));
    apply_answer({Code::access_reject});
    EXPECT_TRUE(read_record().is_suspended());
    accept_farm({block});
    EXPECT_EQ(read_state(), std::pair(true, false));
    accept_farm({});
    EXPECT_EQ(read_state(), std::pair(false, false));
  }
  apply_changes(ledger, {{.name = "farm", .is_restricted = true}});
  accept_farm({{"Mikrotik-Rate-Limit", "20M"}});
  EXPECT_EQ(read_state(), std::pair(true, false));
}

TEST_F(AuthorizationTest, AnAnswerEndsNoBlockThatAnOperatorHasSetBeforeOrDuringItsOwn) {
  options.restrict_on = {"Filter-Id=unpaid"};
  for (const bool is_restriction : {false, true}) {
    const auto set_block = [&](bool value, bool is_replacement = false) {
      SubscriberChange change{.name = "farm", .is_replacement = is_replacement};
      (is_restriction ? change.is_restricted : change.is_suspended) = value;
      apply_changes(ledger, {change});
    };
    const auto block_account = [&] { accept_farm({{"Filter-Id", is_restriction ? "unpaid" : "blocked"}}); };
    const auto is_blocked_after_payment = [&] {
      accept_farm({});
      return is_restriction ? read_record().is_restricted() : read_record().is_suspended();
    };
    set_block(true);
    block_account();
    EXPECT_TRUE(is_blocked_after_payment());
    set_block(false);
    block_account();
    set_block(true);
    EXPECT_TRUE(is_blocked_after_payment());
    set_block(false);
    block_account();
    set_block(true, /*is_replacement=*/true);
    EXPECT_FALSE(is_blocked_after_payment());
  }
}

TEST_F(AuthorizationTest, APutEndsABlockByRadiusOnlyIfItNamesIt) {
  options.restrict_on = {"Filter-Id=unpaid"};
  accept_farm({{"Filter-Id", "unpaid"}});
  apply_answer({Code::access_reject});
  for (const bool is_default : {true, false}) {
    apply_changes(ledger, {{.name = "farm",
                            .is_suspended = false,
                            .is_restricted = false,
                            .is_suspension_default = is_default,
                            .is_restriction_default = is_default}});
    EXPECT_EQ(std::pair(read_record().is_suspended(), read_record().is_restricted()),
              std::pair(is_default, is_default));
  }
}

TEST_F(AuthorizationTest, TheFirstAnswerKeepsTheSuspensionOfAnAdditionByPut) {
  const BundleId id =
      add_subscribers(ledger, {{.name = "new", .public_key = Key{3}, .is_suspended = true, .is_replacement = true}})[0]
          .id;
  SubscriberSnapshot snapshot = read_snapshots(ledger, {id}).front();
  EXPECT_EQ(plan_acceptance(snapshot, {}, {}, /*is_coa_newer=*/false, {}).is_suspended, std::nullopt);
}

TEST_F(AuthorizationTest, ARequestThatRepeatsTheValuesOfACoaKeepsItsEnd) {
  accept_farm({{"Mikrotik-Rate-Limit", "20M"}});
  set_session(7);
  send_request(Code::coa_request,
               {{"User-Name", "farm"}, {"Mikrotik-Rate-Limit", "500M"}, {"Framed-Route", "203.0.113.8/29"}});
  SubscriberChange change{.name = "farm",
                          .routed_prefixes = parse_prefix_list("203.0.113.8/29"),
                          .down_rate_kbps = 500'000,
                          .up_rate_kbps = 7000};
  change.remote_request.emplace();
  apply_changes(ledger, {change});
  set_session(8);
  end_expired_coas(ledger, {BundleId{1}});
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(7000U, 20'000U));
  EXPECT_THAT(read_record().routed_prefixes(), IsEmpty());
}

TEST_F(AuthorizationTest, AnAnswerFromBeforeACoaEndsNoneOfItsBlocks) {
  options.restrict_on = {"Filter-Id=unpaid"};
  const Transaction::Condition fence = take_over_state(ledger, options).fence;
  set_session(7);
  for (const char* block : {"unpaid", "blocked"}) {
    send_request(Code::coa_request, {{"User-Name", "farm"}, {"Filter-Id", block}});
    const std::string record = read_record().SerializeAsString();
    for (const auto& attributes : {std::vector<Attribute>(), {{"Filter-Id", "unpaid"}}})
      apply_answers(ledger, options, fence, {{BundleId{1}, {Code::access_accept, attributes}}});
    EXPECT_EQ(read_record().SerializeAsString(), record);
  }
  EXPECT_TRUE(read_record().is_restricted() && read_record().is_suspended());
}

TEST_F(AuthorizationTest, ARestrictionAppliesItsLowerRateUntilTheNextAnswer) {
  options.restrict_on = {"Filter-Id=unpaid"};
  set_session(7);
  for (const bool is_coa : {false, true}) {
    accept_farm({{"Mikrotik-Rate-Limit", "20M"}});
    EXPECT_EQ(std::pair(read_record().is_restricted(), read_record().down_rate_kbps()), std::pair(false, 20'000U));
    const std::vector<Attribute> attributes{
        {"User-Name", "farm"}, {"Filter-Id", "unpaid"}, {"Mikrotik-Rate-Limit", "1M"}};
    is_coa ? void(send_request(Code::coa_request, attributes)) : void(accept_farm(attributes));
    EXPECT_EQ(std::pair(read_record().is_restricted(), read_record().down_rate_kbps()), std::pair(true, 1000U));
  }
}

TEST_F(AuthorizationTest, AFramedPoolMovesTheSubscriberOnce) {
  add_pool(ledger, {.ipv4_prefix = parse_prefix("10.5.0.0/24"),
                    .gateway_id = GatewayId{1},
                    .settings = {"business", /*is_manual=*/true}});
  for (const char* rate : {"1M", "2M"}) {
    EXPECT_FALSE(accept_farm({{"Framed-Pool", "business"}, {"Mikrotik-Rate-Limit", rate}}).has_error);
    EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.5.0.2"));
  }
  EXPECT_TRUE(accept_farm({{"Framed-Pool", "unknown"}}).has_error);
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.5.0.2"));
}

TEST_F(AuthorizationTest, AnAddressOfAPoolBlocksNobody) {
  add_pool(ledger, {.ipv4_prefix = parse_prefix("10.250.25.0/24"), .gateway_id = GatewayId{1}});
  accept_farm({{"Framed-IP-Address", "10.250.25.7"}});
  EXPECT_FALSE(read_record().is_suspended());
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.250.25.7"));
}

TEST_F(AuthorizationTest, AnAnswerThatIsNotUnderstoodOnlyLowersTheRate) {
  for (const Attribute& attribute : unusable_attributes_) {
    SCOPED_TRACE(attribute.value);
    EXPECT_FALSE(accept_farm({{"Mikrotik-Rate-Limit", "20M"}}).has_error);
    const std::string record = read_record().SerializeAsString();
    for (const char* rate : {"0", "50000000"}) {
      EXPECT_TRUE(
          accept_farm({{"WISPr-Bandwidth-Max-Down", rate}, {"Framed-Route", "203.0.113.8/29"}, attribute}).has_error);
      EXPECT_THAT(read_authorization().error(), HasSubstr(attribute.value));
      EXPECT_EQ(read_record().SerializeAsString(), record);
    }
    accept_farm({{"WISPr-Bandwidth-Max-Down", "2000000"}, attribute});
    EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(20'000U, 2000U));
  }
}

TEST_F(AuthorizationTest, AnAnswerThatIsNotUnderstoodEndsNeitherASuspensionNorACoa) {
  for (const Attribute& attribute : unusable_attributes_) {
    SCOPED_TRACE(attribute.value);
    accept_farm({{"Mikrotik-Rate-Limit", "20M"}});
    set_session(7);
    send_request(Code::coa_request, {{"User-Name", "farm"}, {"Mikrotik-Rate-Limit", "1M"}});
    accept_farm({{"WISPr-Bandwidth-Max-Down", "5000000"}, attribute});
    EXPECT_EQ(read_record().down_rate_kbps(), 1000);
    apply_answer({Code::access_reject});
    EXPECT_TRUE(accept_farm({attribute}).is_refused);
    EXPECT_TRUE(read_record().is_suspended());
    EXPECT_EQ(read_record().down_rate_kbps(), 5000);
  }
}

TEST_F(AuthorizationTest, AnUnusableAnswerDelaysNobodyElse) {
  const auto results = apply_answers(ledger, options, take_over_state(ledger, options).fence,
                                     {{BundleId{1}, {Code::access_accept, {{"Framed-IP-Address", "10.0.0.3"}}}},
                                      {BundleId{2}, {Code::access_accept, {{"Mikrotik-Rate-Limit", "3M"}}}}});
  EXPECT_TRUE(results.at(BundleId{1}).needs_retry);
  EXPECT_EQ(read_record("mill").down_rate_kbps(), 3000);
}

TEST_F(AuthorizationTest, TheDefaultRateAppliesBeforeTheAnswerAndWhenItsRateDisappears) {
  options.default_rates = ledger.default_rates = {.down_rate_kbps = 2000, .up_rate_kbps = 500};
  recreate_subscriber();
  for (const bool has_rate : {false, true, false}) {
    accept_farm(has_rate ? std::vector<Attribute>{{"Mikrotik-Rate-Limit", "9M"}} : std::vector<Attribute>());
    EXPECT_EQ(read_record().down_rate_kbps(), has_rate ? 9000 : 2000);
    EXPECT_EQ(read_record().up_rate_kbps(), has_rate ? 9000 : 500);
  }
}

TEST_F(AuthorizationTest, ALateAnswerOverwritesNeitherACoaNorTheNextLeader) {
  const Transaction::Condition fence = take_over_state(ledger, options).fence;
  const auto apply_rate = [&](const char* rate) {
    apply_answers(ledger, options, fence, {{BundleId{1}, {Code::access_accept, {{"Mikrotik-Rate-Limit", rate}}}}});
  };
  set_session(7);
  send_request(Code::coa_request, {{"User-Name", "farm"}, {"Mikrotik-Rate-Limit", "1M"}});
  apply_rate("9M");
  EXPECT_EQ(read_record().down_rate_kbps(), 1000);
  set_session(8);
  end_expired_coas(ledger, {BundleId{1}});
  take_over_state(ledger, options);
  EXPECT_THROW(apply_rate("5M"), std::runtime_error);
  EXPECT_EQ(read_record().down_rate_kbps(), 9000);
}

}  // namespace
}  // namespace stackbond::radius
