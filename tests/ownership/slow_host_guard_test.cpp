#include "ledger/slow_host_guard.h"

#include <gmock/gmock.h>

#include "server/refill_plan.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Eight servers, of which the stalled ones pause for 200 ms of every second.
class SlowHostGuardTest : public testing::Test {
 protected:
  struct Host {
    std::optional<SlowHostGuard> guard;
    ThreadLoadMeter meter;
  };

  SlowHostGuardTest() {
    for (const uint32_t id : available_ids_) start_host(id);
  }

  void start_host(uint32_t id) { hosts_[id].guard.emplace(store_, SlowHostGuard::Role::server, id); }

  // Returns the drained servers.
  std::vector<uint32_t> run_for(Duration duration, const std::set<uint32_t>& stalled_ids, Duration pause = 200ms) {
    constexpr Duration step = 10ms;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step) {
      store_.run_callbacks();
      for (auto& [id, host] : hosts_) {
        if (stalled_ids.contains(id) && now_.time_since_epoch() % 1s < pause) continue;
        host.meter.record_poll(now_, now_ + step);
        host.guard->update(
            {.late_share = host.meter.get_load().late_share, .is_overloaded = is_overloaded_},
            [this] { return available_ids_; }, now_);
      }
    }
    std::vector<uint32_t> drained_ids;
    for (const auto& [id, host] : hosts_) {
      if (host.guard->is_drained()) drained_ids.push_back(id);
    }
    return drained_ids;
  }

  MemoryStore store_;
  std::set<uint32_t> available_ids_{1, 2, 3, 4, 5, 6, 7, 8};
  std::map<uint32_t, Host> hosts_;
  bool is_overloaded_ = false;
  TimePoint now_{1500ms};
};

TEST_F(SlowHostGuardTest, HoldDownDoublesIfTheStallsReturn) {
  for (const Duration hold_down : {SlowHostGuard::min_hold_down, 2 * SlowHostGuard::min_hold_down}) {
    EXPECT_THAT(run_for(6s, {3}), ElementsAre(3));
    EXPECT_THAT(run_for(hold_down - 2s, {}), ElementsAre(3));
    EXPECT_THAT(run_for(3s, {}), IsEmpty());
  }
  EXPECT_EQ(store_.get_revision_outside("/stackbond/v1/"), 0);
}

TEST_F(SlowHostGuardTest, OneLongPauseDrainsNothing) {
  run_for(1s, {});
  run_for(5s, {3}, /*pause=*/1s);
  for (int count = 0; count < 10; ++count) EXPECT_THAT(run_for(1s, {}), IsEmpty());
  EXPECT_EQ(store_.get_revision(), 0);
}

TEST_F(SlowHostGuardTest, DrainsAtMostAQuarterOfTheGroup) {
  EXPECT_THAT(run_for(20s, {1, 2, 3, 4}), testing::SizeIs(2));
}

TEST_F(SlowHostGuardTest, DrainsNothingIfMostHostsStall) { EXPECT_THAT(run_for(20s, {1, 2, 3, 4, 5}), IsEmpty()); }

TEST_F(SlowHostGuardTest, DrainsOnlyAfterAnOverload) {
  is_overloaded_ = true;
  EXPECT_THAT(run_for(60s, {3}), IsEmpty());
  is_overloaded_ = false;
  EXPECT_THAT(run_for(20s, {3}), ElementsAre(3));
}

TEST_F(SlowHostGuardTest, LastAvailableHostResumes) {
  EXPECT_THAT(run_for(6s, {3}), ElementsAre(3));
  available_ids_ = {3};
  EXPECT_THAT(run_for(1s, {3}), IsEmpty());
}

TEST_F(SlowHostGuardTest, NewProcessDeletesTheReportOfItsPredecessor) {
  run_for(6s, {3});
  store_.drop_clients();
  hosts_.clear();
  start_host(3);
  EXPECT_THAT(run_for(1s, {}), IsEmpty());
  EXPECT_EQ(store_.get_revision_outside("/stackbond/v1/"), 0);
}

std::vector<ServerId> plan_first_servers_refill(const std::vector<uint32_t>& bundle_counts, bool is_running,
                                                void (*change_last_bid)(control::Bid&) = nullptr) {
  std::vector<control::Bid> bids(bundle_counts.size());
  std::map<ServerId, const control::Bid*> bids_by_id;
  for (size_t index = 0; index < bids.size(); ++index) {
    bids[index].set_max_bundles(1000);
    bids[index].set_max_new_bundles(700);
    bids[index].set_bundle_count(bundle_counts[index]);
    bids[index].add_shard_ids(1);
    bids_by_id[static_cast<ServerId>(index + 1)] = &bids[index];
  }
  if (change_last_bid != nullptr) change_last_bid(bids.back());
  return list_refill_destinations(bids_by_id, ServerId{1}, is_running);
}

TEST(RefillPlanTest, StartsForALargeDeficitAndContinuesToASmallOne) {
  EXPECT_THAT(plan_first_servers_refill({200, 70, 30}, false), ElementsAre(ServerId{3}, ServerId{2}));
  EXPECT_THAT(plan_first_servers_refill({110, 100, 90}, false), IsEmpty());
  EXPECT_THAT(plan_first_servers_refill({110, 100, 90}, true), ElementsAre(ServerId{3}));
  EXPECT_THAT(plan_first_servers_refill({100, 200, 0}, true), IsEmpty());
  EXPECT_THAT(plan_first_servers_refill({10, 10, 0}, false), IsEmpty());
}

TEST(RefillPlanTest, SkipsOtherSeedsAndUnfitServersAndStopsUnderOverload) {
  for (const auto change_bid :
       {+[](control::Bid& bid) { bid.set_seed(7); }, +[](control::Bid& bid) { bid.set_is_demoted(true); },
        +[](control::Bid& bid) { bid.set_max_bundles(0); }}) {
    EXPECT_THAT(plan_first_servers_refill({100, 100, 0}, true, change_bid), IsEmpty());
  }
  EXPECT_THAT(plan_first_servers_refill({100, 0, 100}, true, [](control::Bid& bid) { bid.set_is_overloaded(true); }),
              IsEmpty());
}

}  // namespace
}  // namespace stackbond
