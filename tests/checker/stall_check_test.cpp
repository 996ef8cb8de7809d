// The stall rule and its closed list of excuses.

#include <fmt/format.h>

#include "lab/checker/report.h"
#include "lab/deployment/fault_outages.h"
#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

// The three servers host the ledger, and any two have a slot for every site. Gateway 0 holds the site's shard.
class StallCheck : public HistoryTest, private EventSink {
 protected:
  void SetUp() override {
    HistoryTest::SetUp();
    record_event(ShardAssigned{shard});
    record_event(ShardObserved{shard, GatewayId{1}, GatewayId{2}, StateSource::ledger, 1});
  }

  using HistoryTest::record_event;

  // Offers a downstream interactive packet every 20 ms until `end`. It arrives after 12 ms, or is counted as lost.
  void run_flow(Duration end, bool is_delivered = true) {
    for (; time_ < end; time_ += 8ms, ++packet_count_) {
      offer_packet(Direction::down, packet_count_, interactive_flow);
      time_ += 12ms;
      if (is_delivered) deliver_downstream(packet_count_, next_sequence_++);
      ++(is_delivered ? counters_.delivered_count : counters_.lost_count);
    }
  }

  void stall_flow(Duration begin, Duration end) {
    run_flow(begin);
    run_flow(end, false);
  }

  void start_term(uint32_t epoch, size_t server_index) {
    record_event(TermStarted{{Epoch{epoch}}, static_cast<ServerId>(server_index + 1)});
    next_sequence_ = 0;
  }

  // A duration of 99 s outlasts the run.
  void add_fault(const char* kind, double start_seconds, double duration_seconds, const std::string& keys = "") {
    fault_text_ += fmt::format("[[faults]]\nkind = '{}'\nat_s = {}\nduration_s = {}\n{}\n", kind, start_seconds,
                               duration_seconds, keys);
  }

  void add_blackhole(double start_seconds, double duration_seconds, const char* profile, const char* direction) {
    add_fault("channel_blackhole", start_seconds, duration_seconds,
              fmt::format("sites_percent = 100\nprofile = '{}'\ndirection = '{}'", profile, direction));
  }

  // Server 0 crashes at 10 s, and the flow continues with server 1 at `resume_time`.
  void run_owner_crash(Duration resume_time) {
    add_fault("server_crash", 10, 99, "servers = [0]");
    stall_flow(10s, resume_time);
    start_term(2, 1);
  }

  // Gateway 0 crashes at 10 s, its standby takes over, and the flow continues at `resume_time`.
  void run_gateway_crash(Duration resume_time) {
    add_fault("gateway_crash", 10, 99);
    stall_flow(10s, resume_time);
    record_event(ShardObserved{shard, GatewayId{2}, {}, StateSource::replica, 2});
  }

  // Runs the flow to its end. Returns the count of resume_time, and expects other_violations_.
  uint64_t count_violations() {
    run_flow(30s);
    const size_t event_count = events_.size();
    const Scenario scenario = make_sample_plan(replacements_, fault_text_).scenario;
    std::vector<FaultSelection> selections;
    for (size_t index = 0; index < scenario.faults.size(); ++index) {
      if (!scenario.faults[index].is_site_fault()) selections.push_back({index, scenario.faults[index].server_indexes});
    }
    record_deployment_faults(scenario, selections, ledger_hosts_, *this);
    Violations violations = check_events(counters_);
    events_.resize(event_count);
    violations.erase("resume_time");
    EXPECT_EQ(violations, other_violations_);
    return findings_.violations[ViolationKind::resume_time];
  }

  [[nodiscard]] Duration get_longest_stall(StallClass stall_class) const {
    return findings_.stalls[to_underlying(stall_class)].get_max();
  }

  static constexpr ShardId shard{1};
  std::vector<FabricHost> ledger_hosts_ = HostLayout{.server_count = 3}.list_ledger_members();
  Violations other_violations_;

 private:
  void record_event(const Event& event) override { events_.push_back(event); }

  uint32_t packet_count_ = 0;
  SequenceNumber next_sequence_ = 0;
  CountersRead counters_;
};

TEST_F(StallCheck, MeasuresTheStallOfAnOrphan) {
  run_owner_crash(10600ms);
  EXPECT_EQ(count_violations(), 0);
  EXPECT_EQ(get_longest_stall(StallClass::owner_faulted), 620ms);
  EXPECT_EQ(findings_.longest_stall, 612ms);
  EXPECT_EQ(findings_.orphan_term_times.get_max(), 600ms);
  EXPECT_EQ(findings_.interactive_delays.get_max(), 2ms);
}

TEST_F(StallCheck, FindsEveryLongStallOfARunWithoutAFault) {
  stall_flow(7s, 9980ms);
  stall_flow(11s, 14s);
  stall_flow(26s, 30s);
  EXPECT_EQ(count_violations(), 2);
}

TEST_F(StallCheck, FindsALongStallAfterTheCrashOfAnotherServer) {
  add_fault("server_crash", 10, 99, "servers = [1]");
  stall_flow(10s, 25s);
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(StallCheck, ReportsTheShareOfLostInteractivePackets) {
  stall_flow(10s, 12400ms);
  EXPECT_EQ(count_violations(), 0);
  const Report report = make_report(make_sample_plan(), findings_, {});
  EXPECT_EQ(report.at("interactive_loss_ratio").dump(), R"({"down":0.1,"up":null})");
  EXPECT_EQ(report.at("longest_stall_ms"), 2412);
}

TEST(LightSiteLoss, CoversTheSitesWithinTheirFairShare) {
  Findings findings;
  findings.site_deliveries.down = {{5, 500, 500}, {80, 8000, 2030}, {15, 1500, 1470}};
  EXPECT_EQ(make_report(make_sample_plan(), findings, {}).at("light_site_loss_ratio"), 0.015);
}

TEST_F(StallCheck, JudgesThePartsBeforeAndAfterAnOutage) {
  events_.push_back({11s, 0, ResumptionRefused{RefusalReason::no_quorum}});
  run_owner_crash(25s);
  add_fault("ledger_stop", 24, 0.002);
  EXPECT_EQ(count_violations(), 1);
  EXPECT_EQ(findings_.longest_stall, 14s);
  add_fault("ledger_stop", 15, 1);
  EXPECT_EQ(count_violations(), 2);
  add_fault("ledger_stop", 12, 10);
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesALedgerOutageOnlyForASiteThatNeedsANewOwner) {
  stall_flow(10s, 14s);
  events_.push_back({11s, 0, ResumptionRefused{RefusalReason::no_quorum}});
  add_fault("server_pause", 6.5, 0.1, "servers = [0]");
  add_fault("ledger_stop", 9, 6);
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_pause", 10, 0.5, "servers = [0]");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesALedgerOutageOnlyWithUnderTwoThirdsOfTheServers) {
  stall_flow(10s, 14s);
  add_fault("ledger_stop", 9, 6);
  add_fault("server_crash", 9, 6, "servers = [1]");
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_crash", 9, 6, "servers = [2]");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesNoLedgerOutageAfterTheNewOwnersTerm) {
  run_owner_crash(10600ms);
  run_flow(16s, false);
  add_fault("ledger_stop", 11, 5);
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(StallCheck, ExcusesAnOrphanWhileTheSlotsAreTooFew) {
  ledger_hosts_ = {};
  run_owner_crash(14s);
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_partition", 10, 2, "servers = [2]\npeers = 'core'");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, FindsAnOrphanThatIsNotToldWhyItGetsNoOwner) {
  add_fault("ledger_stop", 9, 10);
  run_owner_crash(20s);
  events_.push_back({13101ms, 0, ResumptionRefused{RefusalReason::no_quorum}});
  other_violations_ = {{"silent_refusal", 1}};
  EXPECT_EQ(count_violations(), 0);
  std::ranges::find(events_, 13101ms, &Event::time)->time = 12900ms;
  other_violations_ = {};
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesHeavyLossOnTheWholeFabricButNoLightLoss) {
  stall_flow(10s, 14s);
  add_fault("fabric_loss", 10, 4, "loss_percent = 9");
  EXPECT_EQ(count_violations(), 1);
  add_fault("fabric_loss", 10, 4, "loss_percent = 50\nservers = [0]");
  EXPECT_EQ(count_violations(), 1);
  add_fault("fabric_loss", 10, 4, "loss_percent = 10");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, StartsANewLimitOnlyAtAFaultOfTheNextOwner) {
  ledger_hosts_ = {};
  replacements_ = {{"= 75", "= 100"}};
  add_fault("server_pause", 10, 1, "servers = [0]");
  add_fault("server_pause", 12, 0.002, "servers = [0]");
  stall_flow(10s, 11900ms);
  start_term(2, 1);
  run_flow(14s, false);
  add_fault("server_pause", 11.5, 0.1, "servers = [2]");
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_pause", 12.1, 1, "servers = [1]");
  EXPECT_EQ(count_violations(), 0);
  EXPECT_EQ(findings_.longest_stall, 2100ms);
}

TEST_F(StallCheck, ExcusesOnlyASiteWithoutAChannelThatWorksInBothDirections) {
  run_owner_crash(14s);
  add_blackhole(10, 2, "dsl", "inbound");
  EXPECT_EQ(count_violations(), 1);
  add_blackhole(10, 2, "satellite", "outbound");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, MeasuresTheStallAfterAGatewayFault) {
  run_gateway_crash(10900ms);
  EXPECT_EQ(count_violations(), 0);
  EXPECT_EQ(get_longest_stall(StallClass::gateway_faulted), 920ms);
  add_fault("server_crash", 10, 99, "servers = [1]");
  EXPECT_EQ(count_violations(), 0);
  EXPECT_EQ(get_longest_stall(StallClass::gateway_and_server_faulted), 920ms);
}

TEST_F(StallCheck, AppliesTheScenariosLowerLimit) {
  run_gateway_crash(10900ms);
  EXPECT_EQ(count_violations(), 0);
  replacements_ = {{"[servers]", "stall_limit_ms = 800\n[servers]"}};
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(StallCheck, HoldsAGatewayFaultToOneSecondUnlessAnotherFaultIsNear) {
  run_gateway_crash(11040ms);
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_crash", 10, 99, "servers = [1]");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, HoldsAGatewayFaultToOneSecondIfAnotherFaultFollowsLater) {
  run_gateway_crash(12900ms);
  add_fault("server_crash", 11.7, 99, "servers = [1]");
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(StallCheck, HoldsAGatewaysPacketLossToTwoSeconds) {
  stall_flow(10s, 12040ms);
  add_fault("fabric_loss", 10, 4, "loss_percent = 30\ngateway = 0");
  EXPECT_EQ(count_violations(), 1);
  fault_text_.clear();
  add_fault("fabric_loss", 10.1, 4, "loss_percent = 30\ngateway = 0");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, HoldsAnOwnersPartialFailureToTwoSecondsUnlessAnotherFaultIsNear) {
  stall_flow(10s, 12040ms);
  start_term(2, 1);
  add_fault("fabric_loss", 10, 4, "loss_percent = 30\nservers = [0]");
  EXPECT_EQ(count_violations(), 1);
  add_fault("server_pause", 10, 0.1, "servers = [2]");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesAGatewayFaultOnlyWhileNoOtherGatewayWorks) {
  run_gateway_crash(14s);
  add_fault("server_crash", 10, 99, "servers = [1]");
  EXPECT_EQ(count_violations(), 1);
  add_fault("gateway_partition", 10, 2, "gateway = 1\npeers = 'core'");
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, CountsAGatewayFaultFromWhenAGatewayReachesTheLedger) {
  run_gateway_crash(14s);
  add_fault("server_partition", 10, 3, "servers = [1]\npeers = 'core'");
  EXPECT_EQ(count_violations(), 1);
  ledger_hosts_ = {get_server_host(1)};
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(StallCheck, ExcusesNoOrphanForTheFaultOfAnotherGateway) {
  run_owner_crash(14s);
  add_fault("gateway_crash", 9, 3, "gateway = 1");
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(StallCheck, FindsAnIdleOrphanThatNeverResumes) {
  add_fault("server_crash", 10, 99, "servers = [0]");
  time_ = 30s;
  EXPECT_EQ(count_violations(), 1);
}

}  // namespace
}  // namespace stackbond::lab
