#include <gmock/gmock.h>

#include "provisioning/radius_records.h"
#include "provisioning/subscriber_csv.h"
#include "radius/authorizer.h"
#include "radius/coa_server.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AuthorizationTest : public testing::Test, protected RadiusGroup, protected AsyncExchange {
 protected:
  void start_request(uint32_t key, Packet request) override {
    EXPECT_TRUE(pending_names_.emplace(key, request.find_value("User-Name").value()).second);
  }

  Results collect_results(Duration /*timeout*/) override {
    Results results;
    for (const auto& [key, name] : pending_names_) {
      if (name != delayed_name_) results[key] = answers_[name];
    }
    for (const auto& [key, response] : results) pending_names_.erase(key);
    return results;
  }

  [[nodiscard]] size_t get_free_capacity() const override { return free_capacity_; }

  void accept_farm(std::vector<Attribute> attributes) {
    answers_["farm"] = Packet{Code::access_accept, std::move(attributes)};
    run_batch(authorizer_, options.authorization_interval);
  }

  void acknowledge_accounting_on() {
    AccountingOrigin origin;
    origin.set_is_acknowledged(true);
    store.write_key(std::string(accounting_origin_key), origin.SerializeAsString());
  }

  std::string read_error() {
    return parse_ledger_record<Authorization>(store.read_key(make_authorization_key(BundleId{1}))).error();
  }

  // Returns "ack", the Error-Cause, or "none" if there is no response.
  std::string send_datagram(const std::string& bytes) {
    const std::optional<std::string> response =
        coa_server_.handle_datagram({coa_client, bytes, ledger.create_stamp().time - queue_delay_}, now);
    return response ? codec_.decode_response(*response, bytes).find_value("Error-Cause").value_or("ack") : "none";
  }

  std::string send_request(Code code, std::vector<Attribute> attributes) {
    return send_datagram(codec_.encode_request({code, std::move(attributes)}, 1));
  }

  std::map<uint32_t, std::string> pending_names_;
  // The request about this subscriber stays pending.
  std::string delayed_name_;
  size_t free_capacity_ = max_batch_size;
  Duration queue_delay_{};
  Codec codec_{options.secret};
  std::map<std::string, std::optional<Packet>> answers_;
  Authorizer authorizer_{options, ledger, *this, limits, status};
  CoaServer coa_server_{options, ledger, status};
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

TEST_F(AuthorizationTest, NeitherAnOutageNorTheSameAnswerWritesAnything) {
  accept_farm({{"Mikrotik-Rate-Limit", "1M"}});
  const Revision revision = store.get_revision();
  accept_farm({{"Mikrotik-Rate-Limit", "1000k/1000000"}});
  answers_.clear();
  run_batch(authorizer_, options.authorization_interval);
  EXPECT_EQ(store.get_revision(), revision);
}

TEST_F(AuthorizationTest, SuspendsARejectedSubscriberAndAsksAgainAfterAMinute) {
  accept_farm({});
  answers_["farm"] = Packet{Code::access_reject};
  set_session(7);
  for (int index = 0; index < 4; ++index) {
    EXPECT_FALSE(read_record().is_suspended());
    run_batch(authorizer_, 3s);
  }
  EXPECT_TRUE(read_record().is_suspended());
  run_batch(authorizer_, 1s);
  answers_["farm"] = Packet{Code::access_accept};
  run_batch(authorizer_, 60s);
  EXPECT_FALSE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, APendingRequestDelaysNobodyElseAndIsRepeatedAfterAChangeOfSession) {
  delayed_name_ = "farm";
  answers_ = {{"farm", Packet{Code::access_accept}}, {"mill", Packet{Code::access_reject}}};
  run_batch(authorizer_, 1s);
  set_session(7);
  for (int index = 0; index < 3; ++index) run_batch(authorizer_, 3s);
  EXPECT_TRUE(read_record("mill").is_suspended());
  delayed_name_.clear();
  run_batch(authorizer_, 1s);
  answers_["farm"] = Packet{Code::access_accept, {{"Mikrotik-Rate-Limit", "3M"}}};
  run_batch(authorizer_, 1s);
  EXPECT_EQ(read_record().down_rate_kbps(), 3000);
}

TEST_F(AuthorizationTest, AnUnansweredSubscriberYieldsToTheOthers) {
  free_capacity_ = 1;
  answers_["mill"] = Packet{Code::access_reject};
  for (int index = 0; index < 4; ++index) run_batch(authorizer_, 3s);
  EXPECT_TRUE(read_record("mill").is_suspended());
}

TEST_F(AuthorizationTest, ASessionDoesNotCountAgainstItsOwnLimit) {
  set_session(7);
  answers_["farm"] = Packet{Code::access_reject, {{"Reply-Message", "You are already logged in - access denied"}}};
  for (int index = 0; index < 9; ++index) run_batch(authorizer_, options.authorization_interval);
  EXPECT_FALSE(read_record().is_suspended());
}

const Packet session_limit_rejection{Code::access_reject, {{"Reply-Message", "You are already logged in"}}};

TEST_F(AuthorizationTest, NeitherOneRejectionNorTheSessionLimitEndsAnOperatorsSuspension) {
  accept_farm({});
  apply_changes(ledger, {{.name = "farm", .is_suspended = true}});
  answers_["farm"] = Packet{Code::access_reject};
  run_batch(authorizer_, options.authorization_interval);
  answers_["farm"] = session_limit_rejection;
  for (int index = 0; index < 9; ++index) run_batch(authorizer_, 60s);
  accept_farm({});
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, WaitsForTheStopOfASessionAtItsLimitAndThenAsksAgain) {
  options.accounting_servers = options.authorization_servers;
  Authorizer authorizer(options, ledger, *this, limits, status);
  acknowledge_accounting_on();
  Account account;
  account.add_sessions()->set_terminate_cause(2);
  store.write_key(make_account_key(BundleId{1}), account.SerializeAsString());
  answers_["farm"] = session_limit_rejection;
  for (int index = 0; index < 9; ++index) run_batch(authorizer, 60s);
  EXPECT_FALSE(read_record().is_suspended());
  limits.record_stop(BundleId{1}, now);
  answers_["farm"] = Packet{Code::access_accept, {{"Mikrotik-Rate-Limit", "3M"}}};
  for (int index = 0; index < 2; ++index) run_batch(authorizer, 250ms);
  EXPECT_EQ(read_record().down_rate_kbps(), 3000);
  EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AsksAgainIfTheStopPrecedesTheRejectionOfASessionAtItsLimit) {
  accept_farm({});
  delayed_name_ = "farm";
  run_batch(authorizer_, options.authorization_interval);
  limits.record_stop(BundleId{1}, now);
  EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
  delayed_name_.clear();
  answers_["farm"] = session_limit_rejection;
  run_batch(authorizer_, 250ms);
  answers_["farm"] = Packet{Code::access_accept, {{"Mikrotik-Rate-Limit", "3M"}}};
  run_batch(authorizer_, 250ms);
  EXPECT_EQ(read_record().down_rate_kbps(), 3000);
}

TEST_F(AuthorizationTest, IgnoresTheSessionLimitUntilAccountingOnIsAcknowledged) {
  options.accounting_servers = options.authorization_servers;
  Authorizer authorizer(options, ledger, *this, limits, status);
  answers_["farm"] = session_limit_rejection;
  for (int index = 0; index < 9; ++index) run_batch(authorizer, 60s);
  EXPECT_FALSE(read_record().is_suspended());
  acknowledge_accounting_on();
  for (int index = 0; index < 4; ++index) run_batch(authorizer, 60s);
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, IgnoresTheSessionLimitUntilTheStopOfARemovedSubscriberWithTheSameName) {
  options.accounting_servers = options.authorization_servers;
  Authorizer authorizer(options, ledger, *this, limits, status);
  acknowledge_accounting_on();
  Account account;
  account.add_sessions()->set_terminate_cause(6);
  store.write_key(make_account_key(BundleId{1}), account.SerializeAsString());
  recreate_subscriber();
  answers_["farm"] = session_limit_rejection;
  for (int index = 0; index < 9; ++index) run_batch(authorizer, 60s);
  EXPECT_FALSE(read_record().is_suspended());
  store.write_key(make_account_key(BundleId{1}), "");
  for (int index = 0; index < 4; ++index) run_batch(authorizer, 60s);
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(AuthorizationTest, AStartWaitsUntilItsAccessRequestHasFailedOnAllServers) {
  delayed_name_ = "farm";
  run_batch(authorizer_, 1s);
  limits.delay_start_until_answer(BundleId{1}, now);
  run_batch(authorizer_, 12s);
  EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
  delayed_name_.clear();
  run_batch(authorizer_, 1s);
  EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AStartWaitsForTheConfirmationOfARejection) {
  accept_farm({});
  answers_["farm"] = Packet{Code::access_reject};
  set_session(7);
  run_batch(authorizer_, 1s);
  limits.delay_start_until_answer(BundleId{1}, now);
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(limits.needs_answer(BundleId{1}));
    EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
    run_batch(authorizer_, 3s);
  }
  EXPECT_FALSE(limits.needs_answer(BundleId{1}));
  EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AStartWaitsForAPostponedAccessRequestWhileAServerAnswersOthers) {
  answers_["mill"] = Packet{Code::access_accept};
  delayed_name_ = "mill";
  free_capacity_ = 0;
  accept_farm({});
  set_session(7);
  run_batch(authorizer_, 1s);
  limits.delay_start_until_answer(BundleId{1}, now);
  delayed_name_.clear();
  run_batch(authorizer_, 15s);
  run_batch(authorizer_, 15s);
  EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
  run_batch(authorizer_, 5s);
  EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AStartWaitsForAnAccessRequestThatFollowsTheStop) {
  delayed_name_ = "farm";
  run_batch(authorizer_, 1s);
  limits.record_stop(BundleId{1}, now + 1s);
  delayed_name_.clear();
  run_batch(authorizer_, 7s);
  EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
  run_batch(authorizer_, 1s);
  EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AStopDelaysTheStartBetweenUnansweredRequests) {
  accept_farm({});
  answers_["farm"] = std::nullopt;
  run_batch(authorizer_, options.authorization_interval);
  EXPECT_TRUE(limits.record_stop(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AStopDelaysTheStartIfTheBatchHadNoRoomForTheRequest) {
  free_capacity_ = 0;
  accept_farm({});
  set_session(7);
  run_batch(authorizer_, 250ms);
  EXPECT_TRUE(limits.record_stop(BundleId{1}, now));
}

TEST_F(AuthorizationTest, AnyUnansweredRequestReleasesTheBlockedStartsInRotation) {
  limits.record_accounting_result(BundleId{}, false, now);
  for (const BundleId id : {BundleId{8}, BundleId{9}, BundleId{8}}) {
    for (const BundleId blocked_id : {BundleId{8}, BundleId{9}}) {
      limits.record_request(blocked_id);
      limits.delay_start_during_outage(blocked_id, now);
    }
    run_batch(authorizer_, 30s);
    EXPECT_EQ(limits.may_send_start(BundleId{8}, now), id == BundleId{8});
    EXPECT_EQ(limits.may_send_start(BundleId{9}, now), id == BundleId{9});
    limits.record_accounting_result(id, false, now);
  }
}

TEST_F(AuthorizationTest, RetriesAnUnusableAnswerDuringASessionAtItsLimit) {
  accept_farm({{"Framed-IP-Address", "10.9.0.9"}});
  set_session(7);
  answers_["farm"] = session_limit_rejection;
  for (int index = 0; index < 3; ++index) run_batch(authorizer_, 60s);
  ASSERT_NE(read_error(), "");
  add_pool(ledger, {.ipv4_prefix = parse_prefix("10.9.0.0/24"), .gateway_id = GatewayId{1}});
  run_batch(authorizer_, 60s);
  EXPECT_EQ(read_error(), "");
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.9.0.9"));
}

TEST_F(AuthorizationTest, ANewRateKeepsTheOperatorsOtherSettings) {
  accept_farm({});
  apply_changes(ledger, {{.name = "farm", .up_rate_kbps = 700, .is_suspended = true}});
  accept_farm({{"WISPr-Bandwidth-Max-Down", "2000000"}});
  EXPECT_TRUE(read_record().is_suspended());
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(700U, 2000U));
}

TEST_F(AuthorizationTest, AnUnusableAnswerChangesNothingAndDelaysNobodyElse) {
  answers_["mill"] = Packet{Code::access_accept, {{"Mikrotik-Rate-Limit", "3M"}}};
  const std::string record = read_record().SerializeAsString();
  for (const Attribute& attribute : std::vector<Attribute>{{"Framed-IP-Address", "10.0.0.3"},
                                                           {"Framed-IP-Address", "192.0.2.77"},
                                                           {"Framed-Route", "10.0.0.0/24"},
                                                           {"Framed-Route", "203.0.113.0"},
                                                           {"Mikrotik-Rate-Limit", "nan"},
                                                           {"Mikrotik-Rate-Limit", "1M/"},
                                                           {"WISPr-Bandwidth-Max-Up", "400"}}) {
    accept_farm({{"WISPr-Bandwidth-Max-Down", "2000000"}, attribute});
    EXPECT_THAT(read_error(), HasSubstr(attribute.value));
    EXPECT_EQ(read_record().SerializeAsString(), record);
    EXPECT_EQ(read_record("mill").down_rate_kbps(), 3000);
    EXPECT_EQ(status.to_record().problems_size(), 1);
  }
  accept_farm({});
  EXPECT_EQ(read_error(), "");
  EXPECT_EQ(status.to_record().problems_size(), 0);
}

TEST_F(AuthorizationTest, ACoaRequestLastsForItsSession) {
  set_session(7);
  accept_farm({{"Mikrotik-Rate-Limit", "9M"}});
  EXPECT_EQ(send_request(
                Code::coa_request,
                {{"Framed-IP-Address", "10.0.0.2"}, {"Mikrotik-Rate-Limit", "1M"}, {"Framed-Route", "203.0.113.0/29"}}),
            "ack");
  accept_farm({{"Mikrotik-Rate-Limit", "9M"}});
  EXPECT_EQ(read_record().down_rate_kbps(), 1000);
  set_session(8);
  run_batch(authorizer_, 1s);
  EXPECT_EQ(read_record().down_rate_kbps(), 9000);
  EXPECT_THAT(read_record().routed_prefixes(), IsEmpty());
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
  EXPECT_EQ(end_expired_coas(ledger, {BundleId{1}}), "");
  EXPECT_EQ(std::pair(read_record().up_rate_kbps(), read_record().down_rate_kbps()), std::pair(1000U, 2048U));
  EXPECT_THAT(read_record().routed_prefixes(), ElementsAre("203.0.113.0/29"));
  EXPECT_THAT(read_record().quarantined_bindings(), ElementsAre("203.0.113.8/29"));
}

TEST_F(AuthorizationTest, ALateAnswerOverwritesNeitherACoaNorTheNextLeader) {
  const auto make_answer = [](const char* rate) {
    return Answer{BundleId{1}, {Code::access_accept, {{"Mikrotik-Rate-Limit", rate}}}};
  };
  set_session(7);
  AnswerWriter writer(ledger);
  writer.fence_earlier_writers();
  send_request(Code::coa_request, {{"User-Name", "farm"}, {"Mikrotik-Rate-Limit", "1M"}});
  writer.apply_answers({make_answer("9M")});
  EXPECT_EQ(read_record().down_rate_kbps(), 1000);
  set_session(8);
  end_expired_coas(ledger, {BundleId{1}});
  AnswerWriter(ledger).fence_earlier_writers();
  EXPECT_THROW(writer.apply_answers({make_answer("5M")}), std::runtime_error);
  EXPECT_EQ(read_record().down_rate_kbps(), 9000);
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

TEST_F(AuthorizationTest, RefusesARequestThatALaterOneHasOvertaken) {
  set_session(7);
  const Attribute farm{"User-Name", "farm"};
  const Attribute rate{"Mikrotik-Rate-Limit", "1M"};
  send_request(Code::coa_request, {farm, {"Mikrotik-Rate-Limit", "5M"}, {"Event-Timestamp", "1800000000"}});
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Event-Timestamp", "1799999999"}}), "506");
  queue_delay_ = 5s;
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate}), "506");
  EXPECT_EQ(read_record().down_rate_kbps(), 5000);
}

TEST_F(AuthorizationTest, ARetransmittedDisconnectRequestEndsOneSession) {
  set_session(7);
  EXPECT_EQ(send_request(Code::disconnect_request, {{"User-Name", "farm"}}), "ack");
  EXPECT_FALSE(read_record().has_session());
  set_session(8);
  EXPECT_EQ(send_request(Code::disconnect_request, {{"User-Name", "farm"}}), "ack");
  EXPECT_EQ(read_record().session().id(), 8);
}

TEST_F(AuthorizationTest, FindsOnlyTheCurrentSessionByItsIdentifier) {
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

TEST_F(AuthorizationTest, ARefusedRequestChangesNothing) {
  set_session(7);
  const Revision revision = store.get_revision();
  const Attribute farm{"User-Name", "farm"};
  const Attribute rate{"Mikrotik-Rate-Limit", "1M"};
  EXPECT_EQ(send_request(Code::disconnect_request, {farm, rate}), "401");
  EXPECT_EQ(send_request(Code::coa_request, {rate}), "402");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"NAS-Identifier", "other"}}), "403");
  EXPECT_EQ(send_request(Code::coa_request, {farm, {"Service-Type", "17"}}), "405");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Framed-Route", "10.0.0.0/24"}}), "407");
  EXPECT_EQ(send_request(Code::coa_request, {{"User-Name", "mill"}, rate}), "503");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Framed-IP-Address", "10.0.0.3"}}), "503");
  EXPECT_EQ(send_request(Code::coa_request, {farm, rate, {"Event-Timestamp", "1799999000"}}), "none");
  EXPECT_EQ(send_request(Code::accounting_request, {farm}), "none");
  EXPECT_EQ(send_datagram(Codec("other").encode_request({Code::disconnect_request, {farm}}, 1)), "none");
  const std::string valid = codec_.encode_request({Code::disconnect_request, {farm}}, 1);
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

}  // namespace
}  // namespace stackbond::radius
