#include <fmt/format.h>

#include "lab/checker/observations.h"
#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

class ServiceCheck : public HistoryTest, public EventSink {
 protected:
  using HistoryTest::record_event;
  void record_event(const Event& event) override { events_.push_back(event); }

  void answer_join_after(Duration delay) {
    record_event(JoinStarted{0});
    time_ += delay;
    record_event(JoinAccepted{0});
  }

  void add_channel_fault(const char* kind, double start_seconds, double duration_seconds, const char* keys = "") {
    fault_text_ +=
        fmt::format("[[faults]]\nkind = '{}'\nat_s = {}\nduration_s = {}\nsites_percent = 100\nprofile = 'dsl'\n{}\n",
                    kind, start_seconds, duration_seconds, keys);
  }
};

TEST_F(ServiceCheck, FindsTwoOwnersOfOneEpoch) {
  record_event(OwnerObserved{Epoch{1}, ServerId{1}, Incarnation{5}});
  record_event(OwnerObserved{Epoch{2}, ServerId{2}});
  EXPECT_EQ(check_events(), Violations{});
  record_event(OwnerObserved{Epoch{1}, ServerId{1}, Incarnation{6}});
  record_event(OwnerObserved{Epoch{2}, ServerId{3}});
  EXPECT_EQ(check_events(), (Violations{{"single_owner", 2}}));
}

TEST_F(ServiceCheck, FindsAnAddressThatAnotherSiteStillUses) {
  time_ = 8s;
  record_event(SessionStarted{0x64400002}, 1);
  EXPECT_EQ(check_events(), (Violations{{"address_reuse", 1}}));
  time_ = 7s;
  record_event(PowerLost{});
  EXPECT_EQ(check_events(), Violations{});
}

TEST_F(ServiceCheck, FindsALateAnswerToAJoin) {
  record_event(JoinStarted{0});
  record_event(JoinStarted{1});
  time_ += 900ms;
  record_event(JoinRefused{1, RefusalReason::server_full});
  time_ += 200ms;
  record_event(JoinAccepted{0});
  EXPECT_EQ(check_events(), (Violations{{"join_time", 1}}));
  EXPECT_EQ(findings_.join_times.get_max(), 1100ms);
  EXPECT_EQ(findings_.refusals[RefusalReason::server_full], 1);
}

TEST_F(ServiceCheck, MeasuresAnAcceptanceFromTheRequestBeforeARefusal) {
  record_event(JoinStarted{0});
  time_ += 100ms;
  record_event(JoinRefused{0, RefusalReason::timeout});
  time_ += 1s;
  answer_join_after(300ms);
  EXPECT_EQ(check_events(), Violations{});
  EXPECT_EQ(findings_.join_times.get_max(), 300ms);
  EXPECT_EQ(findings_.acceptance_times.get_max(), 1400ms);
}

TEST_F(ServiceCheck, CountsAJoinFromTheEndOfItsChannelsOutage) {
  add_channel_fault("channel_blackhole", 6, 0.5);
  answer_join_after(1200ms);
  EXPECT_EQ(check_events(), Violations{});
  EXPECT_EQ(findings_.joins[JoinCounter::excused], 1);
  EXPECT_EQ(findings_.join_times.get_max(), 700ms);
}

TEST_F(ServiceCheck, JudgesThePartOfAJoinBeforeAnOutage) {
  add_channel_fault("channel_blackhole", 7.1, 0.5);
  answer_join_after(1700ms);
  EXPECT_EQ(check_events(), (Violations{{"join_time", 1}}));
}

TEST_F(ServiceCheck, ExcusesNoJoinForASlowChannelOrAServersFault) {
  add_channel_fault("channel_slowdown", 5, 5, "rate_percent = 1");
  record_event(Event{5s, 0, ServerImpaired{10s, ServerId{1}}});
  record_event(Event{5s, 0, ServiceOutage{10s, OutageKind::owner}});
  record_event(Event{5s, 0, ServiceOutage{10s, OutageKind::path}});
  answer_join_after(1100ms);
  EXPECT_EQ(check_events(), (Violations{{"join_time", 1}}));
  record_event(Event{5s, 0, ServiceOutage{6500ms, OutageKind::ingress}});
  EXPECT_EQ(check_events(), Violations{});
}

TEST_F(ServiceCheck, JudgesAJoinDuringTheWarmup) {
  time_ = 1s;
  answer_join_after(1100ms);
  EXPECT_EQ(check_events(), (Violations{{"join_time", 1}}));
}

TEST_F(ServiceCheck, FindsAJoinWithoutAnyAnswer) {
  record_event(JoinStarted{0});
  EXPECT_EQ(check_events(), (Violations{{"join_time", 1}, {"silent_refusal", 1}}));
}

TEST_F(ServiceCheck, FindsAnAcceptedSessionThatCarriesNothing) {
  for (uint32_t id = 0; id < 5; ++id) offer_packet(Direction::down, id);
  EXPECT_EQ(check_events({.lost_count = 5}), (Violations{{"silent_refusal", 1}}));
}

TEST_F(ServiceCheck, EndsASilenceWithATermThatIsOfferedNothing) {
  for (uint32_t id = 0; id < 5; ++id) offer_packet(Direction::down, id, /*flow=*/1);
  time_ += 500ms;
  record_event(TermStarted{{Epoch{2}}, ServerId{2}});
  EXPECT_EQ(check_events({.lost_count = 5}), Violations{});
  time_ += 500ms;
  offer_packet(Direction::down, 5, /*flow=*/1);
  EXPECT_EQ(check_events({.lost_count = 6}), (Violations{{"silent_refusal", 1}}));
}

TEST_F(ServiceCheck, FindsAServerAboveItsLimit) {
  management::Response response;
  response.mutable_server()->set_bundle_count(76);
  response.mutable_server()->set_max_bundles(75);
  record_server_response(ServerId{1}, response, time_, *this);
  EXPECT_EQ(check_events(), (Violations{{"silent_refusal", 1}}));
}

}  // namespace
}  // namespace stackbond::lab
