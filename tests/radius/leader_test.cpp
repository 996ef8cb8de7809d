#include <gmock/gmock.h>

#include "provisioning/radius_records.h"
#include "tests/radius/simulated_group.h"

namespace stackbond::radius {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr BundleId farm_id{1};

// The leader has begun accounting, and has accepted both subscribers.
class LeaderTest : public testing::Test, protected SimulatedGroup {
 protected:
  LeaderTest() : SimulatedGroup(1, 2) {
    observe_response = [this](const Packet& request, TimePoint /*send_time*/, const Packet& response) {
      if (request.find_value("User-Name") != "farm") return;
      if (request.code == Code::access_request)
        return events_.push_back(response.code == Code::access_accept ? "accept" : "reject");
      last_record_ = request;
      const StatusType type = AccountingRecord(request).type;
      events_.emplace_back(type == StatusType::start ? "start" : type == StatusType::stop ? "stop" : "interim");
    };
    byte_counts[farm_id] = 500;
    start_leader();
    run_events(5s);
    events_.clear();
  }

  void connect_site(uint64_t session_id, const std::string& name = "farm") {
    set_session(session_id, name);
    run_events(5s);
  }

  void set_silence(uint16_t port, bool is_silent) {
    for (Server& server : servers) server.is_silent[port] = is_silent;
  }

  // Returns the Class of each session of "farm" in the servers' database, oldest first.
  std::vector<std::string> list_classes() {
    std::vector<std::string> classes;
    for (const auto& [session_id, session] : database.sessions) {
      if (session.name == "farm") classes.push_back(session.class_value);
    }
    return classes;
  }

  std::string get_next_class() { return std::to_string(database.acceptance_count + 1); }

  // What the servers have answered about "farm".
  std::vector<std::string> events_;
  Packet last_record_;
};

TEST_F(LeaderTest, ReportsASessionWithoutTheUsageBeforeAccountingBegan) {
  connect_site(7);
  byte_counts[farm_id] += uint64_t{5} << 32;
  saved_byte_counts = byte_counts;
  run_events(600s);
  EXPECT_EQ(database.sum_bytes(farm_id), uint64_t{5} << 32);
  set_session(0);
  run_events(1s);
  byte_counts[farm_id] += 9;
  run_events(700s);
  EXPECT_THAT(events_, ElementsAre("accept", "start", "interim", "accept", "stop", "accept"));
  EXPECT_EQ(database.sum_bytes(farm_id), (uint64_t{5} << 32) + 9);
}

TEST_F(LeaderTest, AsksEveryMinuteAboutARestrictedSubscriber) {
  options.restrict_on = {"Filter-Id=unpaid"};
  connect_site(7);
  database.accounts["farm"].reply = {{"Filter-Id", "unpaid"}};
  send_request(Code::coa_request, {{"User-Name", "farm"}, {"Filter-Id", "unpaid"}});
  run_events(200s);
  EXPECT_TRUE(read_record().is_restricted());
  database.accounts["farm"].reply.clear();
  run_events(62s);
  EXPECT_FALSE(read_record().is_restricted());
}

TEST_F(LeaderTest, ReportsTheUsageOfALateStartWithoutWaitingForTheInterval) {
  set_session(7);
  byte_counts[farm_id] += 70;
  start_leader();
  run_events(1s);
  EXPECT_EQ(database.sum_bytes(farm_id), 70);
}

TEST_F(LeaderTest, AStepOfTheClockChangesNeitherTheDurationNorTheTimeOfTheStop) {
  options.interim_interval = 2s;
  for (const Duration offset : {86400s, -86400s}) {
    connect_site(7);
    clock_offset = offset;
    run_events(10s);
    clock_offset = {};
    run_events(10s);
    start_leader();
    run_events(10s);
    set_session(0);
    run_events(3s);
    EXPECT_NEAR(std::stod(last_record_.find_value("Acct-Session-Time").value()), 35, 2);
    EXPECT_NEAR(std::stod(last_record_.find_value("Event-Timestamp").value()),
                to_seconds(ledger.create_stamp().time.time_since_epoch()), 2);
  }
}

TEST_F(LeaderTest, NoStartPrecedesItsAnswerHoweverLongTheOutageLasts) {
  set_silence(authorization_port, true);
  for (const uint64_t session_id : {7, 8}) connect_site(session_id);
  start_leader();
  run_events(7200s);
  EXPECT_THAT(events_, testing::IsEmpty());
  EXPECT_THAT(list_problems(), Contains(Pair("sessions", HasSubstr("subscribers: 1"))));
  set_silence(authorization_port, false);
  run_events(20s);
  // The probe of a silent server is an Access-Request too.
  events_.erase(std::unique(events_.begin(), events_.end()), events_.end());
  events_.resize(4);
  EXPECT_THAT(events_, ElementsAre("accept", "start", "stop", "start"));
}

TEST_F(LeaderTest, AWaitingSessionOvertakesTheRequestsAboutIgnoredSubscribers) {
  std::vector<SubscriberChange> changes(3000, {.public_key = Key{4}});
  for (size_t index = 0; index < changes.size(); ++index) changes[index].name = fmt::format("other{}", index);
  add_subscribers(ledger, changes);
  ignores_request = [](const Packet& request) { return request.code == Code::access_request; };
  start_leader();
  run_events(1s);
  connect_site(7);
  run_events(15s);
  ignores_request = [](const Packet& request) { return request.find_value("User-Name") != "farm"; };
  run_events(20s);
  EXPECT_THAT(events_, Contains("start"));
}

TEST_F(LeaderTest, EachSessionKeepsTheClassOfItsOwnAnswerDuringAnAccountingOutage) {
  set_silence(accounting_port, true);
  std::vector<std::string> classes;
  for (const uint64_t session_id : {7, 8, 9}) {
    classes.push_back(get_next_class());
    connect_site(session_id);
  }
  start_leader();
  run_events(10s);
  set_silence(accounting_port, false);
  run_events(20s);
  EXPECT_EQ(list_classes(), classes);
}

TEST_F(LeaderTest, MergesSessionsDuringALongOutage) {
  set_silence(accounting_port, true);
  for (uint64_t session_id = 1; session_id <= 40; ++session_id) {
    connect_site(session_id);
    byte_counts[farm_id] += 10;
  }
  connect_site(0);
  set_silence(accounting_port, false);
  run_events(30s);
  EXPECT_EQ(std::ranges::count(events_, "stop"), max_unacknowledged_session_count);
  EXPECT_EQ(database.sum_bytes(farm_id), 400);
}

TEST_F(LeaderTest, WritesNothingForOfflineSubscribers) {
  const Revision revision = store.get_revision();
  run_events(3000s);
  EXPECT_EQ(store.get_revision(), revision);
}

TEST_F(LeaderTest, ReportsNoUsageTwiceAfterARestore) {
  connect_site(7);
  byte_counts[farm_id] += 100;
  connect_site(8);
  depose_leader(/*is_crash=*/true);
  for (const KeyValue& entry : ledger.read_prefix(std::string(accounting_prefix)))
    store.apply_transaction(make_replacement(entry, std::nullopt));
  start_leader();
  run_events(5s);
  byte_counts[farm_id] += 1;
  connect_site(0);
  EXPECT_EQ(database.sum_bytes(farm_id), 101);
  EXPECT_EQ(database.accounting_on_count, 2);
}

TEST_F(LeaderTest, ContinuesTheSessionsOfEarlierReleases) {
  depose_leader(/*is_crash=*/true);
  set_session(7);
  Account account;
  account.mutable_assigned_usage()->set_down_bytes(500);
  for (int index = 0; index < 3; ++index) {
    AccountingSession& session = *account.add_sessions();
    session.set_start_time(index + 1);
    session.set_bundle_session_id(5 + index);
    session.set_terminate_cause(index < 2 ? 1 : 0);
    session.add_classes("0x61");
    session.set_is_start_acknowledged(index == 0);
    session.set_is_answer_pending(index != 1);
  }
  store.write_key(make_account_key(farm_id), account.SerializeAsString());
  // "mill" is not accepted, so the next Class is known.
  ignores_request = [](const Packet& request) { return request.find_value("User-Name") == "mill"; };
  const std::string next_class = get_next_class();
  start_leader();
  run_events(5s);
  EXPECT_THAT(list_classes(), ElementsAre("a", "a", next_class));
  EXPECT_EQ(last_record_.find_value("NAS-Port"), std::nullopt);
  connect_site(8);
  EXPECT_EQ(last_record_.find_value("NAS-Port"), "1");
}

TEST_F(LeaderTest, SendsAWaitingStartAfterTheRemovalOfTheAuthorizationServers) {
  set_silence(authorization_port, true);
  connect_site(7);
  depose_leader(/*is_crash=*/true);
  options.authorization_servers.clear();
  start_leader();
  run_events(1s);
  EXPECT_THAT(events_, Contains("start"));
}

TEST_F(LeaderTest, AnotherLeaderRepeatsTheStopToAServerThatHasQueuedAnInterimUpdate) {
  connect_site(7);
  run_events(590s);
  servers[0].pause_end_time = now + 60s;
  run_events(20s);
  byte_counts[farm_id] += 100;
  connect_site(0);
  run_events(10s);
  start_leader();
  run_events(60s);
  EXPECT_EQ(database.sum_bytes(farm_id), 100);
  EXPECT_EQ(last_record_.find_value("Acct-Status-Type"), "2");
}

TEST_F(LeaderTest, NextLeaderRepeatsTheStopIfTheLeaderFailsDuringAnInterimUpdate) {
  connect_site(7);
  run_events(590s);
  servers[0].pause_end_time = now + 60s;
  run_events(13s);
  depose_leader(/*is_crash=*/true);
  byte_counts[farm_id] += 100;
  connect_site(0);
  start_leader();
  run_events(90s);
  EXPECT_EQ(database.sum_bytes(farm_id), 100);
}

TEST_F(LeaderTest, NextLeaderRepeatsTheStopToAPausedBackupAfterTheFirstServerHasReturned) {
  connect_site(7);
  run_events(590s);
  servers[0].is_silent[1813] = true;
  servers[1].pause_end_time = now + 60s;
  run_events(14s);
  depose_leader(/*is_crash=*/true);
  servers[0].is_silent[1813] = false;
  byte_counts[farm_id] += 100;
  connect_site(0);
  start_leader();
  run_events(90s);
  EXPECT_EQ(database.sum_bytes(farm_id), 100);
  EXPECT_EQ(last_record_.find_value("Acct-Status-Type"), "2");
}

TEST_F(LeaderTest, AStartFollowsTheStopOfARemovedSubscriberUnlessOnlyThatIsIgnored) {
  options.interim_interval = 2s;
  connect_site(7);
  connect_site(8, "mill");
  set_silence(accounting_port, true);
  recreate_subscriber();
  connect_site(9);
  run_events(600s);
  ignores_request = [](const Packet& request) {
    return request.find_value("Acct-Session-Id").value_or("").starts_with("1-");
  };
  set_silence(accounting_port, false);
  run_events(10s);
  EXPECT_EQ(list_classes().size(), 1);
  run_events(50s);
  EXPECT_EQ(list_classes().size(), 2);
}

TEST_F(LeaderTest, SplitsASessionAtItsLimitToGetTheAnswer) {
  for (const std::string& message : {database.limit_message, std::string()}) {
    database.limit_message = message;
    database.accounts["farm"] = {.has_session_limit = true};
    connect_site(0);
    connect_site(7);
    ASSERT_EQ(send_request(Code::coa_request, {{"User-Name", "farm"}, {"WISPr-Bandwidth-Max-Up", "1000000"}}), "ack");
    const uint32_t epoch = read_record().epoch();
    events_.clear();
    run_events(options.authorization_interval + 10s);
    std::erase(events_, "interim");
    // FreeRADIUS's text shows that the account is valid, so the split waits until the session is one interval old.
    events_.erase(std::unique(events_.begin(), events_.end()), events_.end());
    EXPECT_THAT(events_, ElementsAre("reject", "stop", "accept", "start"));
    EXPECT_EQ(std::pair(read_record().epoch(), read_record().up_rate_kbps()), std::pair(epoch, 1000U));
  }
}

TEST_F(LeaderTest, ANewLeaderSplitsNoSessionWhoseRejectionNamesTheLimit) {
  database.accounts["farm"].has_session_limit = true;
  connect_site(7);
  start_leader();
  run_events(600s);
  EXPECT_THAT(events_, testing::Not(Contains("stop")));
}

TEST_F(LeaderTest, AnOutageOfAccountingSuspendsNoAccountWithAKnownLimit) {
  database.limit_message = "";
  database.accounts["farm"].has_session_limit = true;
  connect_site(7);
  run_events(options.authorization_interval + 10s);
  set_silence(accounting_port, true);
  start_leader();
  run_events(2 * options.authorization_interval);
  EXPECT_FALSE(read_record().is_suspended());
  EXPECT_THAT(list_problems(), Contains(testing::Key("rejections")));
}

TEST_F(LeaderTest, SuspendsAClosedAccountWithoutAccountingAndAsksAgainAfterAMinute) {
  connect_site(7);
  set_silence(accounting_port, true);
  database.accounts["farm"].is_closed = true;
  set_session(8);
  run_events(10s);
  EXPECT_FALSE(read_record().is_suspended());
  run_events(20s);
  EXPECT_TRUE(read_record().is_suspended());
  database.accounts["farm"].is_closed = false;
  run_events(61s);
  EXPECT_FALSE(read_record().is_suspended());
}

TEST_F(LeaderTest, ARejectionAfterADisconnectNeedsNoControl) {
  connect_site(7);
  for (auto& [name, account] : database.accounts) account.is_closed = true;
  ASSERT_EQ(send_request(Code::disconnect_request, {{"User-Name", "farm"}}), "ack");
  run_events(5s);
  EXPECT_TRUE(read_record().is_suspended());
  run_events(2 * options.authorization_interval);
  EXPECT_FALSE(read_record("mill").is_suspended());
  EXPECT_THAT(list_problems(), ElementsAre(Pair("rejections", HasSubstr("subscribers: 1"))));
}

TEST_F(LeaderTest, TheFailureOfOneRealmSuspendsNobody) {
  for (const char* name : {"a@wholesale", "b@wholesale"}) {
    database.accounts[name];
    add_subscribers(ledger, {{.name = name, .public_key = Key{4}}});
  }
  run_events(5s);
  database.accounts["a@wholesale"].is_closed = database.accounts["b@wholesale"].is_closed = true;
  run_events(2 * options.authorization_interval);
  EXPECT_FALSE(read_record("a@wholesale").is_suspended());
  database.accounts["b@wholesale"].is_closed = false;
  run_events(20s);
  EXPECT_TRUE(read_record("a@wholesale").is_suspended());
}

TEST_F(LeaderTest, NeitherOneRejectionNorTheSessionLimitEndsAnOperatorsSuspension) {
  database.accounts["farm"].has_session_limit = true;
  database.sessions["of another access server"] = {.name = "farm"};
  apply_changes(ledger, {{.name = "farm", .is_suspended = true}});
  run_events(2 * options.authorization_interval);
  database.sessions.clear();
  run_events(options.authorization_interval);
  EXPECT_EQ(events_.back(), "accept");
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(LeaderTest, ASessionAtAnotherAccessServerSuspendsAnOfflineSubscriber) {
  database.accounts["farm"].has_session_limit = true;
  database.sessions["of another access server"] = {.name = "farm"};
  run_events(options.authorization_interval + 20s);
  EXPECT_TRUE(read_record().is_suspended());
}

TEST_F(LeaderTest, RetriesAnUnusableAnswerDuringASessionAtItsLimit) {
  database.accounts["farm"] = {.has_session_limit = true, .reply = {{"Framed-IP-Address", "10.9.0.9"}}};
  connect_site(7);
  start_leader();
  run_events(5s);
  ASSERT_THAT(list_problems(), ElementsAre(Pair("answers", HasSubstr("radius errors"))));
  add_pool(ledger, {.ipv4_prefix = parse_prefix("10.9.0.0/24"), .gateway_id = GatewayId{1}});
  run_events(70s);
  EXPECT_EQ(read_record().ipv4_address(), parse_ipv4_address("10.9.0.9"));
  EXPECT_EQ(list_problems().size(), 0);
}

TEST_F(LeaderTest, ACoaRequestLastsForItsSessionWhileNoServerAnswers) {
  database.accounts["farm"].reply = {{"Mikrotik-Rate-Limit", "9M"}};
  connect_site(7);
  ASSERT_EQ(send_request(Code::coa_request, {{"Framed-IP-Address", "10.0.0.2"}, {"Mikrotik-Rate-Limit", "1M"}}), "ack");
  run_events(options.authorization_interval);
  EXPECT_EQ(read_record().down_rate_kbps(), 1000);
  set_silence(authorization_port, true);
  connect_site(8);
  EXPECT_EQ(read_record().down_rate_kbps(), 9000);
}

}  // namespace
}  // namespace stackbond::radius
