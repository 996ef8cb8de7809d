// A record must lead to the verdict that the checker reaches from the whole history.

#include "lab/hosts/site_recorder.h"

#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

constexpr const char* crash_text = "[[faults]]\nkind = 'server_crash'\nat_s = 10\nservers = [0]\n";

class SiteRecorderTest : public HistoryTest {
 protected:
  void send_interactive_packets(Duration end, bool is_delivered) {
    for (; time_ < end; time_ += 20ms) {
      offer_packet(Direction::down, next_id_, interactive_flow);
      if (is_delivered) deliver_downstream(next_id_, next_sequence_++);
      ++next_id_;
      ++(is_delivered ? down_.delivered_count : down_.lost_count);
    }
  }

  void start_term(uint32_t epoch, ServerId owner) {
    record_event(TermStarted{{Epoch{epoch}}, owner});
    next_sequence_ = 0;
  }

  Findings check_history(const std::function<Findings(EventSink&)>& record_events) const {
    Checker checker(plan_);
    EventSink& sink = checker.add_sink();
    Findings findings = record_events(sink);
    for (const Event& event : deployment_events_) sink.record_event(event);
    for (CountersRead counters : {down_, up_}) {
      counters.billed_bytes = sum_received_bytes(counters.direction);
      sink.record_event({35s, 0, counters});
    }
    record_deployment_faults(plan_.scenario, selections_, {}, sink);
    return findings += checker.finish();
  }

  // Returns the violations, after comparing both ways to find them.
  Violations check_both_ways() {
    const Findings expected = check_history([&](EventSink& sink) {
      for (const Event& event : events_) sink.record_event(event);
      return Findings{};
    });
    SiteRecorder recorder(plan_, 0, plan_.sites.size());
    for (const Event& event : events_) recorder.record_event(event);
    content_ = Json::from_cbor(Json::to_cbor(recorder.finish()));
    findings_ = check_history([&](EventSink& sink) { return replay_site_record(content_, plan_, sink); });
    EXPECT_EQ(findings_.violations, expected.violations);
    EXPECT_EQ(findings_.joins, expected.joins);
    EXPECT_EQ(findings_.longest_stall, expected.longest_stall);
    EXPECT_EQ(findings_.traffic.down, expected.traffic.down);
    EXPECT_EQ(findings_.interactive_delays.list_buckets(), expected.interactive_delays.list_buckets());
    Violations violations;
    findings_.violations.add_to_map(violations);
    std::erase_if(violations, [](const auto& entry) { return entry.second == 0; });
    return violations;
  }

  void stall_after_crash(Duration stall) {
    send_interactive_packets(10s, true);
    send_interactive_packets(10500ms, false);
    start_term(2, ServerId{2});
    send_interactive_packets(10s + stall, false);
    send_interactive_packets(30s, true);
  }

  RunPlan plan_ = make_sample_plan({}, crash_text);
  std::vector<FaultSelection> selections_{{0, {0}}};
  std::vector<Event> deployment_events_;
  CountersRead down_{Direction::down};
  CountersRead up_{Direction::up};
  uint32_t next_id_ = 0;
  SequenceNumber next_sequence_ = 0;
  Json content_;
};

TEST_F(SiteRecorderTest, MeasuresAStallExactlyAndOmitsTheDeliveredPackets) {
  stall_after_crash(2s);
  EXPECT_EQ(check_both_ways(), Violations{});
  EXPECT_EQ(findings_.stalls[to_underlying(StallClass::owner_faulted)].get_max(), 2020ms);
  EXPECT_LT(content_["events"].get_binary().size(), 1000 + 30 * down_.lost_count) << events_.size() << " events";
}

TEST_F(SiteRecorderTest, FindsALongStall) {
  stall_after_crash(3500ms);
  EXPECT_EQ(check_both_ways(), (Violations{{"resume_time", 1}}));
}

TEST_F(SiteRecorderTest, FindsAFlowThatNeverResumes) {
  stall_after_crash(20s);
  EXPECT_EQ(check_both_ways(), (Violations{{"resume_time", 1}}));
}

TEST_F(SiteRecorderTest, FindsWrongCounters) {
  stall_after_crash(1s);
  down_.lost_count -= 3;
  up_.lost_count = 2;
  EXPECT_EQ(check_both_ways(), (Violations{{"uncounted_loss", 3}, {"overcounted_loss", 2}}));
}

TEST_F(SiteRecorderTest, ExcusesOnlyWhatTheCoreSentToADeadGateway) {
  plan_ = make_sample_plan({}, "[[faults]]\nkind = 'gateway_crash'\nat_s = 10\nduration_s = 5\n");
  selections_ = {{0, {}}};
  deployment_events_ = {{0s, 0, ShardAssigned{ShardId{1}}},
                        {0s, 0, ShardObserved{ShardId{1}, GatewayId{1}, GatewayId{2}, StateSource::ledger, 1}},
                        {10s, 0, OutageListed{10500ms, ShardId{1}}},
                        {10500ms, 0, ShardObserved{ShardId{1}, GatewayId{2}, {}, StateSource::replica, 2}}};
  send_interactive_packets(10s, true);
  send_interactive_packets(10500ms, false);
  down_.lost_count = 0;
  down_.failover_count = 1;
  send_interactive_packets(20s, true);
  send_interactive_packets(time_ + 60ms, false);
  send_interactive_packets(30s, true);
  EXPECT_EQ(check_both_ways(), Violations{});
  down_.lost_count = 0;
  EXPECT_EQ(check_both_ways(), (Violations{{"uncounted_loss", 3}}));
}

TEST_F(SiteRecorderTest, FindsAnEarlySkip) {
  send_upstream(2);
  deliver_upstream(1);
  up_.delivered_count = 1;
  up_.lost_count = 1;
  stall_after_crash(1s);
  EXPECT_EQ(check_both_ways(), (Violations{{"early_skip", 1}}));
}

TEST_F(SiteRecorderTest, FindsDuplicatesAndAcknowledgedLoss) {
  send_upstream(2);
  deliver_upstream(0);
  deliver_upstream(0);
  record_event(PacketsAcknowledged{{0, 2}, 1});
  up_.delivered_count = 1;
  up_.lost_count = 1;
  stall_after_crash(1s);
  EXPECT_EQ(check_both_ways(), (Violations{{"duplicate", 1}, {"acknowledged_lost", 1}}));
}

TEST_F(SiteRecorderTest, FindsASessionThatDeliversNothing) {
  selections_.clear();
  send_interactive_packets(30s, false);
  EXPECT_EQ(check_both_ways(), (Violations{{"resume_time", 1}, {"silent_refusal", 1}}));
}

TEST_F(SiteRecorderTest, FindsASlowJoinDuringAServersCrash) {
  stall_after_crash(1s);
  time_ = 10s;
  record_event(JoinStarted{1});
  time_ += 1100ms;
  record_event(JoinAccepted{1});
  EXPECT_EQ(check_both_ways(), (Violations{{"join_time", 1}}));
}

}  // namespace
}  // namespace stackbond::lab
