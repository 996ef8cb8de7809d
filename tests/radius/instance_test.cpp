#include <gmock/gmock.h>

#include "operations/radius_instances.h"
#include "radius/daemon/corrected_clock.h"
#include "radius/leader_lease.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {
namespace {

TEST(LeaderLease, ReportsALossAlthoughTheSuccessorHasReleasedIt) {
  RadiusGroup group;
  LeaderLease first(group.ledger, "first");
  LeaderLease second(group.ledger, "second");
  TimePoint now;
  ASSERT_TRUE(first.poll(now));
  while (!second.poll(now)) now += 100ms;
  second.release_lease();
  EXPECT_FALSE(first.poll(now));
  EXPECT_FALSE(first.is_valid(now));
  EXPECT_TRUE(first.poll(now + 1s));
}

TEST(LeaderLease, IsNeverValidAtTwoInstances) {
  RadiusGroup group;
  group.store.repeats_transaction = [](const Transaction&) { return true; };
  LeaderLease first(group.ledger, "first");
  LeaderLease second(group.ledger, "second");
  TimePoint now;
  for (; now < TimePoint(20s); now += 100ms) {
    ASSERT_TRUE(first.poll(now) && first.is_valid(now));
    ASSERT_FALSE(second.poll(now));
  }
  while (!second.poll(now)) now += 100ms;
  EXPECT_LE(now, TimePoint(27s));
  EXPECT_FALSE(first.is_valid(now));
  EXPECT_FALSE(first.poll(now));
  second.release_lease();
  EXPECT_FALSE(second.is_valid(now));
  EXPECT_TRUE(first.poll(now + 1s));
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

}  // namespace
}  // namespace stackbond::radius
