#include "agent/daemon/outage_timer.h"

#include <gtest/gtest.h>

#include "net/files.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

constexpr OutageRecord fallback_record{.policy = {.fallback_delay_s = 30}};

TEST(OutageTimerTest, CountsFromTheStartOrTheLatestContact) {
  OutageTimer timer(fallback_record, TimePoint(100s));
  timer.handle_contact({});
  EXPECT_EQ(timer.get_fallback_time(), TimePoint(130s));
  timer.handle_contact({TimePoint(110s), OutagePolicy{5}});
  for (const auto reason : {RefusalReason::server_full, RefusalReason::no_gateway, RefusalReason::no_quorum})
    timer.handle_refusal(reason, TimePoint(112s));
  EXPECT_EQ(timer.get_fallback_time(), TimePoint(115s));
}

TEST(OutageTimerTest, RefusedSubscriberNeedsALaterContact) {
  for (const auto reason :
       {RefusalReason::suspended_subscriber, RefusalReason::removed_subscriber, RefusalReason::unknown_subscriber}) {
    OutageTimer timer(fallback_record, TimePoint(0s));
    timer.handle_refusal(reason, TimePoint(2s));
    timer.handle_contact({TimePoint(1s), fallback_record.policy});
    timer.handle_refusal(RefusalReason::no_quorum, TimePoint(3s));
    EXPECT_EQ(timer.get_fallback_time(), no_deadline);
    timer.handle_contact({TimePoint(4s)});
    EXPECT_EQ(timer.get_fallback_time(), TimePoint(34s));
  }
}

TEST(OutageTimerTest, RefusalOfAnAuthorizedSubscriberAllowsTheFallbackAgain) {
  for (const auto reason : {RefusalReason::no_gateway, RefusalReason::server_full}) {
    OutageTimer timer(fallback_record, TimePoint(0s));
    timer.handle_refusal(RefusalReason::suspended_subscriber, TimePoint(2s));
    timer.handle_refusal(reason, TimePoint(9s));
    EXPECT_EQ(timer.get_fallback_time(), TimePoint(32s));
  }
}

TEST(OutageTimerTest, GatewayOutageDoesNotUnblockAnUnknownOrRemovedSubscriber) {
  for (const auto reason : {RefusalReason::unknown_subscriber, RefusalReason::removed_subscriber}) {
    OutageTimer timer(fallback_record, TimePoint(0s));
    timer.handle_refusal(RefusalReason::suspended_subscriber, TimePoint(1s));
    timer.handle_refusal(reason, TimePoint(2s));
    timer.handle_refusal(RefusalReason::no_gateway, TimePoint(9s));
    EXPECT_EQ(timer.get_fallback_time(), no_deadline);
  }
}

TEST(OutageTimerTest, ForgetsThePolicyOnlyAfterALongContactWithoutOne) {
  OutageTimer timer(fallback_record, TimePoint(0s));
  for (const Duration time : {1s, 1000s}) timer.handle_contact({TimePoint(time)});
  EXPECT_EQ(timer.get_record(), fallback_record);
  for (Duration time = 1000s; time < 1020s; time += 700ms) timer.handle_contact({TimePoint(time)});
  EXPECT_EQ(timer.get_fallback_time(), no_deadline);
}

TEST(OutageRecordTest, GatewayOutageEndsOnlyAStoredSuspension) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "stackbond0.state";
  for (const auto reason : {RefusalReason::suspended_subscriber, RefusalReason::unknown_subscriber}) {
    OutageTimer timer(fallback_record, TimePoint(0s));
    timer.handle_refusal(reason, TimePoint(1s));
    save_outage_record(path, BundleId{1}, timer.get_record());
    OutageTimer restarted_timer(load_outage_record(path, BundleId{1}), TimePoint(5s));
    EXPECT_EQ(restarted_timer.get_fallback_time(), no_deadline);
    restarted_timer.handle_refusal(RefusalReason::no_gateway, TimePoint(6s));
    EXPECT_EQ(restarted_timer.get_fallback_time(),
              reason == RefusalReason::suspended_subscriber ? TimePoint(35s) : no_deadline);
  }
}

TEST(OutageRecordTest, DamagedOrOutdatedFileAllowsNoFallback) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "stackbond0.state";
  write_file_atomically(path, "fallback_delay_s = 30\n");
  EXPECT_EQ(load_outage_record(path, BundleId{1}), OutageRecord());
  save_outage_record(path, BundleId{1}, fallback_record);
  EXPECT_EQ(load_outage_record(path, BundleId{1}), fallback_record);
  EXPECT_EQ(load_outage_record(path, BundleId{2}), OutageRecord());
  // The write fails, as on a full disk.
  create_private_directory(path.string() + ".partial");
  EXPECT_THROW(save_outage_record(path, BundleId{1}, {fallback_record.policy, /*is_refused=*/true}), std::system_error);
  EXPECT_EQ(load_outage_record(path, BundleId{1}), OutageRecord());
}

}  // namespace
}  // namespace stackbond
