#include <gmock/gmock.h>

#include <random>

#include "ctl/cli/radius_commands.h"
#include "provisioning/radius_records.h"
#include "radius/account.h"
#include "radius/accountant.h"
#include "radius/corrected_clock.h"
#include "tests/radius/radius_group.h"
#include "tests/support/memory_restore.h"

namespace stackbond::radius {
namespace {

using testing::ElementsAre;

class AccountingTest : public testing::Test, protected RadiusGroup, protected AsyncExchange {
 protected:
  struct Session {
    uint64_t down_bytes = 0;
    bool has_stopped = false;
  };

  AccountingTest() { set_class("0x01"); }

  void start_request(uint32_t key, Packet request) override {
    EXPECT_TRUE(pending_requests_.emplace(key, std::move(request)).second);
  }

  Results collect_results(Duration /*timeout*/) override {
    Results results;
    for (const auto& [key, request] : pending_requests_) {
      if (is_exchange_blocked_ || key == ignored_key_ || request.find_value("User-Name") == ignored_name_) continue;
      ++attempt_counts_[key];
      if (is_server_up_) record_request(codec_.decode_request(codec_.encode_request(request, 0)));
      results[key] =
          is_server_up_ && !loses_responses_ ? std::optional(Packet{Code::accounting_response}) : std::nullopt;
    }
    for (const auto& [key, response] : results) pending_requests_.erase(key);
    return results;
  }

  [[nodiscard]] size_t get_free_capacity() const override { return max_batch_size; }

  std::unique_ptr<Accountant> start_accountant() {
    AsyncExchange& exchange = *this;
    const auto query_usage = [this](const BundleRecords& records, const std::set<BundleId>& /*periodic_ids*/) {
      UsageMap totals;
      for (const auto& [id, record] : records) totals[id].set_down_bytes(record.name() == "farm" ? down_bytes_ : 0);
      return is_gateway_up_ ? totals : UsageMap();
    };
    return std::make_unique<Accountant>(options, ledger, exchange, query_usage, limits);
  }

  void record_request(const Packet& request) {
    last_request_ = request;
    const std::string type = request.find_value("Acct-Status-Type").value();
    types_.push_back(
        std::map<std::string, std::string>{{"1", "start"}, {"2", "stop"}, {"3", "interim"}, {"7", "on"}}[type]);
    const std::string id = request.find_value("Acct-Session-Id").value() + request.find_value("Class").value_or("");
    if (types_.back() == "start") sessions_.try_emplace(id);
    if (!request.find_value("Acct-Output-Octets")) return;
    const uint64_t byte_count = (std::stoull(request.find_value("Acct-Output-Gigawords").value()) << 32) +
                                std::stoull(request.find_value("Acct-Output-Octets").value());
    Session& session = sessions_.at(id);
    EXPECT_GE(byte_count, session.down_bytes);
    EXPECT_TRUE(!session.has_stopped || (types_.back() == "stop" && byte_count == session.down_bytes));
    session = {byte_count, types_.back() == "stop"};
  }

  void run_seconds(int count) {
    for (int index = 0; index < count; ++index) run_batch(*accountant_, 1s);
  }

  uint64_t sum_sessions() {
    uint64_t byte_count = 0;
    for (const auto& [id, session] : sessions_) byte_count += session.down_bytes;
    return byte_count;
  }

  void set_class(const std::string& value) {
    Authorization authorization;
    authorization.add_classes(value);
    store.write_key(make_authorization_key(BundleId{1}), authorization.SerializeAsString());
  }

  Codec codec_{"secret"};
  std::map<uint32_t, Packet> pending_requests_;
  // By key, the requests that have ended, with or without a response.
  std::map<uint32_t, int> attempt_counts_;
  // All requests stay pending.
  bool is_exchange_blocked_ = false;
  // This subscriber's request stays pending.
  std::string ignored_name_;
  std::optional<uint32_t> ignored_key_;
  bool is_server_up_ = true;
  bool loses_responses_ = false;
  bool is_gateway_up_ = true;
  uint64_t down_bytes_ = 0;
  Packet last_request_;
  std::vector<std::string> types_;
  std::map<std::string, Session> sessions_;
  std::unique_ptr<Accountant> accountant_ = start_accountant();
};

TEST_F(AccountingTest, ReportsASessionWithoutTheUsageBeforeAccountingBegan) {
  down_bytes_ = 500;
  set_session(7);
  run_seconds(5);
  down_bytes_ += uint64_t{5} << 32;
  run_seconds(600);
  EXPECT_EQ(sum_sessions(), uint64_t{5} << 32);
  set_session(0);
  run_seconds(1);
  down_bytes_ += 9;
  run_seconds(700);
  EXPECT_THAT(types_, ElementsAre("on", "start", "interim", "stop"));
  EXPECT_EQ(sum_sessions(), (uint64_t{5} << 32) + 9);
}

TEST_F(AccountingTest, ReportsTheUsageOfALateStartWithoutWaitingForTheInterval) {
  run_seconds(1);
  set_session(7);
  down_bytes_ = 500;
  accountant_ = start_accountant();
  run_seconds(1);
  EXPECT_EQ(sum_sessions(), 500);
}

TEST_F(AccountingTest, AStepOfTheClockChangesNeitherTheDurationNorTheTimeOfTheStop) {
  options.interim_interval = 2s;
  accountant_ = start_accountant();
  for (const Duration offset : {86400s, -86400s}) {
    set_session(7);
    run_seconds(3);
    clock_offset = offset;
    run_seconds(10);
    clock_offset = {};
    run_seconds(10);
    accountant_ = start_accountant();
    run_seconds(10);
    set_session(0);
    run_seconds(3);
    EXPECT_EQ(types_.back(), "stop");
    EXPECT_NEAR(std::stod(last_request_.find_value("Acct-Session-Time").value()), 33, 2);
    EXPECT_NEAR(std::stod(last_request_.find_value("Event-Timestamp").value()),
                to_seconds(ledger.create_stamp().time.time_since_epoch()), 2);
  }
}

TEST(RadiusStatus, JudgesInstancesByTheClocksOfTheServers) {
  const WallTime true_time(1'800'000'000s);
  const auto get_state = [&](Duration instance_offset, Duration reader_offset, Duration age) {
    CorrectedClock clock;
    clock.apply_measurement(estimate_group_clock({-instance_offset, -instance_offset}), true_time + instance_offset,
                            TimePoint(9s));
    EXPECT_EQ(clock.get_time(TimePoint(10s)), true_time + 1s);
    InstanceStatus status;
    status.set_time(to_stored_time(clock.get_agreed_time(TimePoint(9s))));
    return ctl::describe_radius_instances({{"core-1", status}}, true_time + age + reader_offset,
                                          estimate_group_clock({-reader_offset}))[0]["state"]
        .get<std::string>();
  };
  for (const Duration offset : {3600s, -30s}) {
    EXPECT_EQ(get_state(offset, -offset, 5s), "standby");
    EXPECT_EQ(get_state(offset, -offset, 20s), "down");
  }
}

TEST_F(AccountingTest, AStartWaitsForAnAnswerAfterTheStopOfASessionAtItsLimit) {
  set_session(7);
  run_seconds(5);
  limits.record_answer(BundleId{1}, true);
  set_session(8);
  run_seconds(5);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop"));
  EXPECT_THAT(limits.take_stopped_ids(), ElementsAre(BundleId{1}));
  limits.record_answer(BundleId{1}, false);
  run_seconds(1);
  EXPECT_EQ(types_.back(), "start");
  limits.record_answer(BundleId{1}, true);
  set_session(9);
  run_seconds(24);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop", "start", "stop", "start"));
}

TEST_F(AccountingTest, AStartFollowsThePendingAnswerAfterAnOutage) {
  run_seconds(1);
  is_server_up_ = false;
  limits.record_request(BundleId{1});
  set_session(7);
  run_seconds(10);
  limits.record_unanswered_request(now);
  is_server_up_ = true;
  run_seconds(3);
  EXPECT_THAT(types_, ElementsAre("on"));
  limits.record_answer(BundleId{1}, false);
  run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start"));
}

TEST_F(AccountingTest, AStartIsSentIfOnlyAccountingReturnsFromAnOutage) {
  run_seconds(1);
  is_server_up_ = false;
  limits.record_request(BundleId{1});
  set_session(7);
  for (int second = 0; second < 80; ++second) {
    is_server_up_ = second >= 45;
    limits.record_unanswered_request(now);
    run_seconds(1);
  }
  EXPECT_THAT(types_, ElementsAre("on", "start"));
}

TEST_F(AccountingTest, NoStartIsAProbeWhileAnotherRecordIsRetried) {
  set_session(7, "mill");
  run_seconds(25);
  is_server_up_ = false;
  set_session(0, "mill");
  run_seconds(5);
  limits.record_request(BundleId{1});
  set_session(7);
  for (int second = 0; second < 59; ++second) {
    limits.record_unanswered_request(now);
    run_seconds(1);
  }
  EXPECT_EQ(attempt_counts_[1], 0);
  is_server_up_ = true;
  run_seconds(25);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop", "start"));
}

TEST_F(AccountingTest, EachRetriedSubscriberPostponesAProbeByOneInterval) {
  for (const uint32_t retried_count : {10, 1}) {
    const auto fail_requests = [&] {
      for (uint32_t index = 0; index < retried_count; ++index) {
        limits.record_accounting_result(BundleId{2 + index}, false, now);
        limits.postpone_probe(BundleId{2 + index}, now);
      }
      limits.record_unanswered_request(now);
      limits.delay_start_during_outage(BundleId{1}, now);
    };
    limits.record_request(BundleId{1});
    fail_requests();
    now += 30s * (1 + retried_count) - 1s;
    fail_requests();
    EXPECT_FALSE(limits.may_send_start(BundleId{1}, now));
    now += 1s;
    fail_requests();
    EXPECT_TRUE(limits.may_send_start(BundleId{1}, now));
    limits.record_accounting_result(BundleId{1}, true, now);
    limits.record_answer(BundleId{1}, false);
  }
}

TEST_F(AccountingTest, AStartFollowsTheFirstAnswerOfANewLeader) {
  run_seconds(1);
  set_session(7);
  limits.record_restart(BundleId{1});
  accountant_ = start_accountant();
  run_seconds(3);
  EXPECT_THAT(types_, ElementsAre("on"));
  EXPECT_THAT(limits.take_stopped_ids(), ElementsAre(BundleId{1}));
  limits.record_answer(BundleId{1}, false);
  run_seconds(2);
  EXPECT_THAT(types_, ElementsAre("on", "start"));
}

TEST_F(AccountingTest, ANewLeaderSendsAStartWithoutAnAnswerAfterATimeout) {
  set_session(7);
  limits.record_restart(BundleId{1});
  run_seconds(24);
  EXPECT_THAT(types_, ElementsAre("on", "start"));
}

TEST_F(AccountingTest, ANewLeaderAsksBetweenAStopAndTheNextStart) {
  set_session(7);
  run_seconds(5);
  set_session(8);
  limits.record_restart(BundleId{1});
  accountant_ = start_accountant();
  run_seconds(3);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop"));
  EXPECT_THAT(limits.take_stopped_ids(), ElementsAre(BundleId{1}));
}

TEST_F(AccountingTest, TakesTheClassOfTheAnswerForWhichTheStartHasWaited) {
  set_session(7);
  run_seconds(5);
  limits.record_answer(BundleId{1}, true);
  set_session(8);
  run_seconds(5);
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop", "start"));
  EXPECT_EQ(last_request_.find_value("Class"), "0xbb");
}

TEST_F(AccountingTest, TakesTheClassOfTheAnswerAfterAnOutageOnlyIfTheStartIsUnsent) {
  run_seconds(1);
  limits.record_accounting_result(BundleId{}, false, now);
  limits.record_request(BundleId{1});
  set_session(7);
  run_seconds(10);
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  loses_responses_ = true;
  run_seconds(1);
  EXPECT_EQ(last_request_.find_value("Class"), "0xbb");
  for (const bool is_new_leader : {false, true}) {
    if (is_new_leader) accountant_ = start_accountant();
    limits.record_request(BundleId{1});
    run_seconds(5);
    set_class("0xcc");
    limits.record_answer(BundleId{1}, false);
    run_seconds(2);
  }
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0xbb"))));
}

TEST_F(AccountingTest, AStartWaitsForAPendingAccessRequestDuringAFailover) {
  run_seconds(1);
  limits.record_request(BundleId{1});
  set_session(7);
  run_seconds(18);
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  run_seconds(1);
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0xbb"))));
}

TEST_F(AccountingTest, EveryUnsentStartTakesTheLatestClass) {
  set_session(7);
  run_seconds(5);
  is_server_up_ = false;
  limits.record_request(BundleId{1});
  for (const uint64_t session_id : {8, 9}) {
    set_session(session_id);
    run_seconds(5);
  }
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  is_server_up_ = true;
  run_seconds(5);
  const auto has_new_class = testing::Key(testing::EndsWith("0xbb"));
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0x01")), has_new_class, has_new_class));
}

TEST_F(AccountingTest, AnAcceptanceWithoutClassRemovesTheClassOfAnUnsentStart) {
  is_exchange_blocked_ = true;
  set_session(7);
  run_seconds(1);
  store.write_key(make_authorization_key(BundleId{1}), "");
  is_exchange_blocked_ = false;
  run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start"));
  EXPECT_EQ(last_request_.find_value("Class"), std::nullopt);
}

TEST_F(AccountingTest, AsksAboutASubscriberAtItsLimitBetweenAccountingOnAndTheStart) {
  set_session(7);
  limits.record_answer(BundleId{1}, true);
  run_seconds(3);
  EXPECT_THAT(types_, ElementsAre("on"));
  EXPECT_THAT(limits.take_stopped_ids(), ElementsAre(BundleId{1}));
}

TEST_F(AccountingTest, AStartFollowsTheStopOfARemovedSubscriberWithTheSameName) {
  set_session(7);
  run_seconds(5);
  is_exchange_blocked_ = true;
  recreate_subscriber();
  set_session(8);
  run_seconds(30);
  EXPECT_THAT(pending_requests_, ElementsAre(testing::Key(1)));
  is_exchange_blocked_ = false;
  run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop", "start"));
}

TEST_F(AccountingTest, AsksAboutAReaddedSubscriberAfterTheStopOfTheRemovedOne) {
  set_session(7);
  run_seconds(5);
  recreate_subscriber();
  limits.record_answer(BundleId{3}, true);
  run_seconds(5);
  EXPECT_THAT(limits.take_stopped_ids(), ElementsAre(BundleId{3}));
}

TEST_F(AccountingTest, AnUnansweredStopOfARemovedSubscriberDelaysOnlyOneStartUntilATimeout) {
  set_session(7);
  run_seconds(5);
  ignored_key_ = 1;
  recreate_subscriber();
  store.write_key(make_authorization_key(BundleId{3}), "");
  // The Stop is queued after the usage has settled.
  run_seconds(5);
  set_session(8);
  run_seconds(35);
  EXPECT_THAT(types_, ElementsAre("on", "start", "start"));
  set_session(9);
  run_seconds(5);
  EXPECT_THAT(types_, ElementsAre("on", "start", "start", "stop", "start"));
}

TEST_F(AccountingTest, AStartFollowsTheStopOfARemovedSubscriberAfterALongOutage) {
  set_session(7);
  run_seconds(5);
  is_server_up_ = false;
  recreate_subscriber();
  limits.record_request(BundleId{3});
  set_session(8);
  run_seconds(100);
  is_server_up_ = true;
  ignored_key_ = 1;
  limits.record_answer(BundleId{3}, true);
  run_seconds(5);
  ignored_key_.reset();
  run_seconds(3);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop"));
  limits.record_answer(BundleId{3}, false);
  run_seconds(2);
  EXPECT_EQ(types_.back(), "start");
}

TEST_F(AccountingTest, AReaddedSubscriberWithoutAnAnswerSendsNoStartDuringAnOutage) {
  set_session(7);
  run_seconds(5);
  is_server_up_ = false;
  recreate_subscriber();
  limits.record_answer(BundleId{3}, true);
  set_session(8);
  run_seconds(1000);
  EXPECT_EQ(attempt_counts_[3], 0);
  is_server_up_ = true;
  run_seconds(25);
  EXPECT_THAT(types_, ElementsAre("on", "start", "stop", "start"));
}

TEST_F(AccountingTest, AResponseToAnotherRecordStartsTheTimeoutOfAReaddedSubscriberWithoutAnAnswer) {
  set_session(7);
  run_seconds(5);
  ignored_key_ = 1;
  recreate_subscriber();
  limits.record_answer(BundleId{3}, true);
  set_session(8);
  run_seconds(100);
  set_session(9, "mill");
  run_seconds(25);
  EXPECT_EQ(attempt_counts_[3], 0);
  run_seconds(35);
  EXPECT_EQ(attempt_counts_[3], 1);
}

TEST_F(AccountingTest, AReaddedSubscriberSendsItsStartAfterATimeoutIfNoOtherRecordIsDue) {
  set_session(7);
  run_seconds(5);
  ignored_key_ = 1;
  recreate_subscriber();
  limits.record_answer(BundleId{3}, true);
  set_session(8);
  run_seconds(1260);
  EXPECT_GT(attempt_counts_[3], 0);
}

TEST_F(AccountingTest, ANewLeaderGivesTheNextClassToTheSessionsWithoutAnAnswer) {
  run_seconds(1);
  limits.record_accounting_result(BundleId{}, false, now);
  limits.record_request(BundleId{1});
  for (const uint64_t session_id : {7, 8, 9}) {
    set_session(session_id);
    run_seconds(5);
  }
  limits.record_restart(BundleId{1});
  accountant_ = start_accountant();
  run_seconds(1);
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  run_seconds(5);
  EXPECT_EQ(sessions_.size(), 3);
  EXPECT_THAT(sessions_, testing::Each(testing::Key(testing::EndsWith("0xbb"))));
}

TEST_F(AccountingTest, ANewLeaderKeepsTheClassOfAStartThatWasSentWithoutAnAnswer) {
  run_seconds(1);
  limits.record_request(BundleId{1});
  loses_responses_ = true;
  set_session(7);
  run_seconds(30);
  ASSERT_EQ(sessions_.size(), 1);
  accountant_ = start_accountant();
  set_class("0xbb");
  limits.record_answer(BundleId{1}, false);
  loses_responses_ = false;
  run_seconds(5);
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0x01"))));
}

TEST_F(AccountingTest, SendsAWaitingStartAfterTheRemovalOfTheAuthorizationServers) {
  set_session(7, "mill");
  run_seconds(5);
  ASSERT_THAT(types_, ElementsAre("on"));
  options.authorization_servers.clear();
  accountant_ = start_accountant();
  run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start"));
}

TEST_F(AccountingTest, EveryRecordOfASessionHasTheClassesThatFitIntoItsStop) {
  for (size_t last_size = 1; last_size <= 231; ++last_size) {
    Account account;
    AccountingSession& session = *account.add_sessions();
    session.set_ipv4_address(1);
    session.set_ipv6_prefix(UINT64_MAX);
    session.set_terminate_cause(1);
    for (int index = 0; index < 16; ++index)
      session.add_classes("0x" + std::string(2 * (index < 15 ? 253 : last_size), 'a'));
    options.nas_address = parse_prefix("2001:db8::1/128").address;
    const Packet start = make_accounting_request(options, BundleId{1}, "farm", account, {});
    session.set_is_start_acknowledged(true);
    const Packet stop = make_accounting_request(options, BundleId{1}, "farm", account, {});
    const std::string datagram = codec_.encode_request(stop, 0);
    const Packet received = codec_.decode_request(datagram);
    ASSERT_EQ(received.attributes.size(), stop.attributes.size()) << last_size;
    ASSERT_TRUE(received.list_values("Class") == start.list_values("Class")) << last_size;
    ASSERT_TRUE(start.list_values("Class").size() == 16 || datagram.size() + 2 + last_size > max_packet_size);
  }
}

TEST_F(AccountingTest, StartDelaysDoNotAccumulateDuringAnAuthorizationOutage) {
  set_session(1);
  run_seconds(5);
  limits.record_request(BundleId{1});
  for (const uint64_t session_id : {2, 3, 4, 5, 6, 0}) {
    set_session(session_id);
    run_seconds(6);
  }
  EXPECT_EQ(std::ranges::count(types_, "stop"), 6);
}

TEST_F(AccountingTest, EachSessionKeepsTheClassOfItsOwnAnswerDuringAnAccountingOutage) {
  set_session(1);
  run_seconds(5);
  is_server_up_ = false;
  for (const uint64_t session_id : {2, 3, 4}) {
    set_session(session_id);
    limits.record_request(BundleId{1});
    // This answer arrives after its session is recorded.
    if (session_id == 3) run_seconds(5);
    set_class("0x0" + std::to_string(session_id));
    limits.record_answer(BundleId{1}, false);
    run_seconds(5);
  }
  is_server_up_ = true;
  run_seconds(10);
  const auto has_class = [](const char* value) { return testing::Key(testing::EndsWith(value)); };
  EXPECT_THAT(sessions_, ElementsAre(has_class("0x01"), has_class("0x02"), has_class("0x03"), has_class("0x04")));
}

TEST_F(AccountingTest, WritesNothingForAnOfflineSubscriber) {
  run_seconds(5);
  const Revision revision = store.get_revision();
  run_seconds(700);
  EXPECT_EQ(store.get_revision(), revision);
}

TEST_F(AccountingTest, KeepsTheClassThatASessionStartedWith) {
  set_class("0xaa");
  set_session(7);
  run_seconds(5);
  set_class("0xbb");
  run_seconds(600);
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0xaa"))));
  EXPECT_EQ(types_.back(), "interim");
}

TEST_F(AccountingTest, ReportsNoUsageTwiceAfterARestore) {
  set_session(7);
  run_seconds(5);
  MemoryRestore restore{.ledgers = {{ledger.read_prefix(std::string(ledger_prefix))}}};
  set_session(8);
  run_seconds(5);
  down_bytes_ += 100;
  run_seconds(600);
  for (const KeyValue& entry : ledger.read_prefix(std::string(ledger_prefix)))
    store.apply_transaction(make_replacement(entry, std::nullopt));
  restore.run_restore(1, ledger.create_stamp()).fill_store(store);
  set_session(9);
  accountant_ = start_accountant();
  run_seconds(5);
  down_bytes_ += 1;
  run_seconds(600);
  EXPECT_EQ(sum_sessions(), 101);
  EXPECT_EQ(std::ranges::count(types_, "on"), 2);
}

TEST_F(AccountingTest, RecordsSessionsWhileAnExchangeBlocks) {
  const auto count_sessions = [&] {
    return parse_ledger_record<Account>(store.read_key(make_account_key(BundleId{1}))).sessions_size();
  };
  set_session(1);
  run_seconds(5);
  accountant_ = start_accountant();
  is_exchange_blocked_ = true;
  run_seconds(1);
  for (const uint64_t session_id : {2, 3, 0}) {
    set_session(session_id);
    run_seconds(4);
  }
  EXPECT_EQ(count_sessions(), 3);
  is_exchange_blocked_ = false;
  for (int index = 0; index < 300 && count_sessions() > 0; ++index) run_seconds(1);
  EXPECT_THAT(types_, ElementsAre("on", "start", "interim", "stop", "start", "stop", "start", "stop"));
}

TEST_F(AccountingTest, SendsTheRequestBehindAnUnansweredOne) {
  ledger::BundleRecord record = read_record("mill");
  record.set_owner_id(1);
  record.mutable_session()->set_id(8);
  store.write_key(make_bundle_key(BundleId{2}), record.SerializeAsString());
  set_session(7);
  ignored_name_ = "farm";
  run_seconds(100);
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::StartsWith("2-"))));
}

TEST_F(AccountingTest, DelaysTheStartUntilTheFirstAnswer) {
  store.apply_transaction(make_replacement(store.read_key(make_authorization_key(BundleId{1})), std::nullopt));
  set_session(7);
  run_seconds(5);
  set_class("0xaa");
  run_seconds(2);
  EXPECT_THAT(sessions_, ElementsAre(testing::Key(testing::EndsWith("0xaa"))));
}

TEST_F(AccountingTest, MergesSessionsDuringALongOutage) {
  run_seconds(1);
  is_server_up_ = false;
  for (uint64_t session_id = 1; session_id <= 40; ++session_id) {
    set_session(session_id);
    down_bytes_ += 100;
    run_seconds(4);
  }
  EXPECT_EQ(parse_ledger_record<Account>(store.read_key(make_account_key(BundleId{1}))).sessions_size(),
            max_unacknowledged_session_count);
  is_server_up_ = true;
  run_seconds(40);
  EXPECT_EQ(sum_sessions(), 4000);
  EXPECT_EQ(std::ranges::count(types_, "stop"), max_unacknowledged_session_count);
}

TEST_F(AccountingTest, AMergedSessionEndsWhenItsSiteDisconnects) {
  run_seconds(1);
  is_server_up_ = false;
  for (int session_id = 1; session_id <= max_unacknowledged_session_count + 1; ++session_id) {
    set_session(session_id);
    down_bytes_ += 100;
    run_seconds(10);
    set_session(0);
    run_seconds(10);
  }
  down_bytes_ += 5;
  run_seconds(700);
  is_server_up_ = true;
  run_seconds(40);
  EXPECT_EQ(sum_sessions(), down_bytes_);
  EXPECT_EQ(std::ranges::count(types_, "stop"), max_unacknowledged_session_count);
  EXPECT_EQ(last_request_.find_value("Acct-Session-Time"), "30");
}

TEST_F(AccountingTest, SessionsAddUpToTheUsageThroughRandomFailures) {
  options.interim_interval = 3s;
  std::unique_ptr<Accountant> previous_leader = start_accountant();
  accountant_ = start_accountant();
  run_seconds(1);
  std::mt19937_64 random(1);
  uint64_t total = 0;
  for (int round = 0; round < 30; ++round) {
    for (int step = 0; step < 100; ++step) {
      total += random() % (uint64_t{1} << 32);
      // A gateway that has taken over has older totals until the owners report to it.
      down_bytes_ = random() % 5 == 0 ? total - random() % (total / 2) : total;
      is_gateway_up_ = random() % 5 != 0;
      is_server_up_ = random() % 10 == 0 ? !is_server_up_ : is_server_up_;
      loses_responses_ = random() % 5 == 0;
      store.repeats_transaction = [&](const Transaction&) { return random() % 5 == 0; };
      if (random() % 6 == 0) set_session(random() % 3);
      if (random() % 15 == 0) previous_leader = std::exchange(accountant_, start_accountant());
      run_seconds(1);
      // A leader that was paused completes its batch, but its expired lease lets it send nothing.
      const bool was_server_up = std::exchange(is_server_up_, false);
      if (random() % 10 == 0) run_batch(*previous_leader, {});
      is_server_up_ = was_server_up;
    }
    down_bytes_ = total;
    is_gateway_up_ = is_server_up_ = true;
    loses_responses_ = false;
    store.repeats_transaction = {};
    run_seconds(50);
    ASSERT_EQ(sum_sessions(), total) << "round " << round;
  }
}

}  // namespace
}  // namespace stackbond::radius
