#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/timing.h"
#include "gateway/path/path_state.h"

namespace stackbond {

// Numbers rounds of probes, one through each router, and derives from their returns when the routers could not reach
// this thread. It uses only send times and counts of rounds, so neither a slow core nor a stalled thread makes a gap.
class RouterProbes {
 public:
  static constexpr uint32_t path_index_count = 8;

  // An interval in which a router may have sent packets into a dead link.
  struct Gap {
    TimePoint start_time;
    TimePoint end_time;
  };

  // A router counts as failed after `reroute_round_count` rounds. Its gap lasts until its probes return, because no
  // probe shows whether it sends the packets through another router meanwhile.
  RouterProbes(size_t router_count, uint64_t reroute_round_count)
      : reroute_round_count_(reroute_round_count), routers_(router_count) {}

  void start_round(TimePoint now) { send_times_[++round_ % send_times_.size()] = now; }
  // Returns the number of a probe of the current round.
  [[nodiscard]] uint64_t get_number(uint32_t path_index) const { return round_ * path_index_count + path_index; }
  void handle_return(uint64_t number);
  // Call it when the probes pause, so that the pause is no gap.
  void forget_returns();

  // Returns the latest gaps, in the order of their ends.
  [[nodiscard]] const std::deque<Gap>& get_gaps() const { return gaps_; }
  [[nodiscard]] bool is_working(uint32_t router_index) const {
    return routers_[router_index].recovery_time != distant_past;
  }
  [[nodiscard]] RouteReturns get_returns(uint32_t router_index) const {
    const Router& router = routers_[router_index];
    return {is_working(router_index) ? router.recovery_time : no_deadline, router.send_time};
  }
  [[nodiscard]] size_t count_working_routers() const;
  // Returns since when every working router has returned all probes, or distant_past if none works.
  [[nodiscard]] TimePoint get_recovery_time() const;

 private:
  struct Router {
    // Of the latest probe that has returned.
    uint64_t round = 0;
    TimePoint send_time = distant_past;
    // The send time of the first probe after the latest loss, or distant_past if the router does not work.
    TimePoint recovery_time = distant_past;
    // The rounds after `round` that a gap covers.
    uint64_t listed_round_count = 0;
  };

  void record_gap(Router& router, TimePoint end_time);

  uint64_t reroute_round_count_;
  uint64_t round_ = 0;
  std::array<TimePoint, 128> send_times_{};
  std::vector<Router> routers_;
  std::deque<Gap> gaps_;
};

}  // namespace stackbond
