#include "gateway/path/router_probes.h"

#include <algorithm>

namespace stackbond {
namespace {

constexpr size_t max_gap_count = 64;

}  // namespace

void RouterProbes::handle_return(uint64_t number) {
  const uint64_t round = number / path_index_count;
  Router& router = routers_[number % path_index_count % routers_.size()];
  if (round <= router.round || round_ - round >= send_times_.size()) return;
  const TimePoint send_time = send_times_[round % send_times_.size()];
  if (round > router.round + 1) record_gap(router, send_time);
  router = {round, send_time, router.recovery_time == distant_past ? send_time : router.recovery_time};
  for (Router& other : routers_) {
    // The gap of a router that stays silent doubles, which bounds the commits.
    if (round < other.round + std::max(reroute_round_count_, 2 * other.listed_round_count)) continue;
    other.listed_round_count = round - other.round;
    record_gap(other, send_time);
  }
}

void RouterProbes::record_gap(Router& router, TimePoint end_time) {
  if (router.send_time == distant_past) return;
  router.recovery_time = distant_past;
  if (gaps_.size() == max_gap_count) gaps_.pop_front();
  gaps_.push_back({router.send_time, end_time});
}

void RouterProbes::forget_returns() {
  for (Router& router : routers_) router = {.round = round_};
}

size_t RouterProbes::count_working_routers() const {
  return routers_.size() - std::ranges::count(routers_, distant_past, &Router::recovery_time);
}

TimePoint RouterProbes::get_recovery_time() const {
  return std::ranges::max(routers_, {}, &Router::recovery_time).recovery_time;
}

}  // namespace stackbond
