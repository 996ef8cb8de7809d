#pragma once

#include "gateway/path/flow_sweep.h"
#include "gateway/path/path_state.h"
#include "gateway/path/probe_addresses.h"

namespace stackbond {

// One thread's path to one router and back, in one address family. Link probes test it in any role. While the thread
// announces a route, each round also has a full-size *primary* probe to one of the announced addresses.
class RouterPath {
 public:
  RouterPath(const CorePort& core_port, uint8_t router_index, bool is_ipv4)
      : core_port_(core_port), label_{.is_ipv4 = is_ipv4, .router_index = router_index} {}

  // Returns the label of this path's probes, without a kind.
  [[nodiscard]] const ProbeLabel& get_label() const { return label_; }
  [[nodiscard]] const std::optional<ProbeTarget>& get_primary_target() const { return primary_target_; }
  // Without a target, the thread announces no route of this family. `held_block` has it, if the thread holds that.
  void set_primary_target(const std::optional<ProbeTarget>& target, const std::optional<ProbeAddresses>& held_block);
  // `was_stalled` means that the previous round is long ago.
  void advance_round(bool was_stalled);
  // `idle_source` is a source address for the link probes of a thread without a route. With `needs_sweep`, every round
  // tests a new source port.
  void write_probes(uint64_t round, const std::optional<IpAddress>& idle_source, bool needs_sweep, ProbeWriter& writer);
  void record_return(const ProbeLabel& label, uint64_t age);
  // Counts the round with `age` for the loss ratio.
  void count_round(uint64_t age);

  [[nodiscard]] PathState get_state() const;
  // Returns whether the path has failed for so long that the thread should have no role. `holds_shard` shortens the
  // time that a router gets for a new route.
  [[nodiscard]] bool has_lasting_failure(bool holds_shard) const;
  // Returns whether the primary probes have returned for progress_timeout.
  [[nodiscard]] bool is_stable() const { return stable_round_count_ > failure_round_count; }
  // Returns whether the path is on its way to the state `down` or `partial`.
  [[nodiscard]] bool is_suspected() const;
  // Returns whether a primary or a link probe has returned within progress_timeout.
  [[nodiscard]] bool is_working() const;
  // Returns whether the router has been silent for so long that BFD would have ended a session over a dead link.
  [[nodiscard]] bool has_outlasted_bfd() const;
  [[nodiscard]] bool has_route_failure() const { return primary_target_ && route_silence_ >= failure_round_count; }
  // Without link probes, a low MTU looks like missing routes.
  [[nodiscard]] bool may_drop_large_packets() const {
    return get_state() == (link_.has_ever_returned() ? PathState::down : PathState::unrouted);
  }
  [[nodiscard]] bool has_silent_flows() const { return sweep_.has_silent_flows(); }
  [[nodiscard]] bool has_had_silent_flows(uint64_t age) const { return (silent_flow_rounds_ >> age & 1) != 0; }
  [[nodiscard]] bool has_lost_uplink() const { return core_port_.has_lost_uplink(label_.router_index); }
  [[nodiscard]] bool lacks_default_route() const {
    return core_port_.lacks_default_route(label_.router_index) || has_lost_uplink();
  }
  // A router without a BGP session has no packets for this host if it is not installed, or has been off for a while.
  [[nodiscard]] bool may_carry_packets() const {
    return (has_ever_returned_ && off_round_count_ < max_off_round_count) || !lacks_default_route();
  }
  // Returns whether the current round's primary probe went to that address.
  [[nodiscard]] bool has_written_primary_probe(ShardId shard_id, ProbeKind kind) const {
    return primary_.is_sent(0) && written_target_ == std::pair(shard_id, kind);
  }
  [[nodiscard]] const ProbeSeries& get_primary_series() const { return primary_; }
  [[nodiscard]] const ProbeSeries& get_link_series() const { return link_; }
  // Returns a target that is returning if any is. It prefers the link address, which does not depend on how late the
  // router applies a change of the routes.
  [[nodiscard]] std::optional<ProbeTarget> find_confirmation_target() const;
  [[nodiscard]] uint64_t get_sent_count() const { return sent_count_; }
  [[nodiscard]] uint64_t get_lost_count() const { return lost_count_; }

 private:
  // If only the link has failed, the router has withdrawn every route of a dead gateway after the longest hold time.
  static constexpr int max_off_round_count = count_rounds(240s + timing::progress_timeout);

  [[nodiscard]] bool is_link_down() const { return link_.has_ever_returned() && link_.has_failed(); }
  [[nodiscard]] bool prefers_link() const;
  void retry_failed_route();
  void write_sweep_probes(bool adds_flows, ProbeWriter& writer);

  const CorePort& core_port_;
  ProbeLabel label_;
  std::optional<ProbeTarget> primary_target_;
  std::optional<ProbeAddresses> held_block_;
  std::optional<ProbeTarget> link_target_;
  std::pair<ShardId, ProbeKind> written_target_;
  ProbeSeries primary_;
  ProbeSeries link_;
  FlowSweep sweep_;
  // Bit N is the round with the age N.
  uint64_t silent_flow_rounds_ = 0;
  // The rounds with an announced route since the latest primary return. It survives the end of a role.
  int route_silence_ = 0;
  // The part of it that precedes the current trial of the routes.
  int earlier_route_silence_ = 0;
  // The rounds since the thread last announced a route.
  int idle_round_count_ = 0;
  int stable_round_count_ = 0;
  // The rounds for which the router has had neither a BGP session nor a returned probe.
  int off_round_count_ = 0;
  bool had_lost_link_ = false;
  bool has_ever_returned_ = false;
  uint64_t sent_count_ = 0;
  uint64_t lost_count_ = 0;
};

}  // namespace stackbond
