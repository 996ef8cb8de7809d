#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/random.h"
#include "base/timing.h"
#include "gateway/core_port.h"
#include "gateway/path/fallback_probes.h"
#include "gateway/path/path_state.h"
#include "gateway/path/router_probes.h"
#include "gateway/path/source_probes.h"
#include "ledger/shard_layout.h"
#include "wire/management.pb.h"

namespace stackbond {

// Returns the routes that only the standby of a shard with `blocks` announces, for its probes.
std::vector<IpPrefix> list_standby_probe_prefixes(const std::vector<PoolBlock>& blocks);

// Proves that what one thread writes reaches the core. It writes probes to an address that the core routes back, which
// tests the write, the link, the route and its announcement at once. Without an address it proves nothing.
class PathMonitor {
 public:
  static constexpr Duration probe_interval = timing::heartbeat_interval / 2;
  // After so many intervals without a return, writes stop and further probes try the other routers.
  static constexpr int suspicion_interval_count = 3;
  // After so many, a router that returns probes replaces the current one.
  static constexpr int switch_interval_count = timing::progress_timeout / probe_interval;
  // After so many, the probes are lost. Until then a slow core costs only time.
  static constexpr int loss_interval_count = timing::resume_limit / probe_interval;

  enum class Verdict : uint8_t { pending, confirmed, unconfirmed };

  PathMonitor(CorePort& core_port, RandomSource& random)
      : core_port_(core_port),
        link_probes_(core_port.get_router_count(), switch_interval_count),
        first_link_number_(random.generate_uint64() / 2) {}

  // Call it in each poll.
  void set_shard(ShardId shard_id, const std::vector<PoolBlock>& blocks, ShardProbing probing);
  // The first ignores a silence of up to progress_timeout, and the last one of up to stall_timeout. The second requires
  // that the probes have returned for progress_timeout.
  [[nodiscard]] PathQuality get_quality() const { return to_quality(measure_silence() <= timing::progress_timeout); }
  [[nodiscard]] PathQuality get_stable_quality() const {
    return to_quality(stable_time_ <= now_ - timing::progress_timeout);
  }
  [[nodiscard]] PathQuality get_lasting_quality() const {
    const bool holds_shard =
        std::ranges::any_of(shards_, [](const auto& entry) { return entry.second.hold_time != no_deadline; });
    return to_quality(measure_silence() <= (holds_shard ? timing::stall_timeout : 2500ms) ||
                      (!target_ && withdrawal_time_ < now_ - 2 * timing::stall_timeout) ||
                      (target_ && address_time_ > now_ - timing::stall_timeout));
  }
  [[nodiscard]] bool is_down() const { return get_quality() == PathQuality::none; }
  [[nodiscard]] RouteReturns get_route_returns(ShardId shard_id, uint32_t router_index) const;
  // Pass each to the gateway to which this one forwards the shard's packets, if there is one.
  std::vector<ForeignProbe> take_foreign_probes() { return {}; }
  void handle_forwarded_probe(const ForeignProbe& /*probe*/) {}
  void fill_status(ShardId shard_id, management::ShardStatus& status) const;
  void set_lacks_ipv6(bool lacks_ipv6) { lacks_ipv6_ = lacks_ipv6; }
  [[nodiscard]] bool lacks_ipv6() const { return lacks_ipv6_; }

  // Probes also go to the last address that worked, until one for `address` has returned.
  void set_address(const std::optional<IpAddress>& address, ShardId shard_id);
  FallbackProbes& get_fallback_probes() { return fallback_probes_; }
  // Returns false if `packet` is no probe of this port.
  bool handle_packet(ByteView packet);
  // Call it for each write of subscribers' packets. Returns the number of the probe that will follow them. That probe
  // gets their earliest `deadline`, so that it cannot confirm a packet that has waited in the kernel and was dropped.
  uint64_t request_probe(TimePoint deadline);
  TimePoint poll(TimePoint now);

  // Judges the packets that were written just before the probe `number`. That probe and the previous one must return.
  // Ask after each poll(), because a later one forgets the verdict.
  [[nodiscard]] Verdict get_verdict(uint64_t number) const;
  // Returns whether packets should be written, and with which index.
  [[nodiscard]] bool is_usable() const { return silent_interval_count_ < suspicion_interval_count; }
  [[nodiscard]] uint32_t get_path_index() const { return path_index_; }
  // Returns whether the latest probes have failed for switch_interval_count intervals. Without an address it stays as
  // it is, so a gateway that has lost its roles because of its path does not look healthy.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // The same, but also true if only routers outside the default route return probes, and false once the latest probe is
  // too old to describe the path, unless the host's default route is still missing.
  [[nodiscard]] bool has_recent_failure(TimePoint now) const;
  // Returns whether the probes may return over a route that this thread, or an earlier process, has withdrawn.
  [[nodiscard]] bool may_use_withdrawn_route(TimePoint now) const;
  [[nodiscard]] TimePoint get_any_router_return_time() const { return any_router_return_time_; }
  // The same, but it ignores a router outside the default route, whose stale routes prove no announcement.
  [[nodiscard]] TimePoint get_last_return_time() const { return last_return_time_; }
  // Returns whether a probe to an address that has worked is overdue, or a gap has ended after `time`.
  [[nodiscard]] bool has_interruption_since(TimePoint time) const {
    return (proven_target_ && silent_interval_count_ > 1) ||
           (!get_link_gaps().empty() && get_link_gaps().back().end_time > time);
  }
  [[nodiscard]] const std::deque<RouterProbes::Gap>& get_link_gaps() const { return link_probes_.get_gaps(); }

  // Probes `address` of a shard through every router, to learn when they begin to send that shard's packets here. Call
  // it in each poll, until a call without an address ends the probes.
  TimePoint probe_route(ShardId shard_id, const std::optional<IpAddress>& address, TimePoint now);
  // Returns nothing until every router with a working link sends the shard's packets here.
  [[nodiscard]] std::optional<TimePoint> find_route_change_time(ShardId shard_id) const;
  // The same, but it ignores a router without a BGP session, whose routes may never change.
  [[nodiscard]] bool has_route_converged(ShardId shard_id) const;

  // Tests whether the path accepts packets from `prefixes`. The shard's packets should wait meanwhile.
  void probe_sources(ShardId shard_id, std::span<const IpPrefix> prefixes) {
    source_probes_.insert_or_assign(shard_id, SourceProbes(prefixes));
  }
  [[nodiscard]] bool has_unproven_sources(ShardId shard_id) const {
    const auto entry = source_probes_.find(shard_id);
    return entry != source_probes_.end() && !entry->second.is_finished();
  }
  // That of the latest probe that has returned.
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }

 private:
  static constexpr uint32_t path_index_count = RouterProbes::path_index_count;
  // The link probes, the route probes, the source probes and `probes_` each have a range of this many numbers, in that
  // order.
  static constexpr uint64_t number_range_size = uint64_t{1} << 48;

  struct Probe {
    TimePoint send_time;
    // It also serves as the link probe with this number.
    uint64_t link_number = 0;
    Verdict verdict = Verdict::pending;
  };

  struct RouteProbes {
    RouterProbes rounds;
    TimePoint next_round_time = distant_past;
  };

  [[nodiscard]] uint64_t get_next_number() const { return first_number_ + probes_.size(); }
  [[nodiscard]] Duration measure_silence() const { return now_ - std::max(last_return_time_, stall_end_time_); }
  [[nodiscard]] PathQuality to_quality(bool has_ipv4) const {
    if (!has_ipv4) return PathQuality::none;
    return lacks_ipv6_ ? PathQuality::degraded : PathQuality::full;
  }
  TimePoint poll_shards(TimePoint now);
  TimePoint poll_address(TimePoint now);
  void handle_interval(TimePoint now);
  void write_source_probes(TimePoint now);
  void declare_losses(TimePoint sent_before);
  void write_probe(uint64_t number, uint32_t path_index, TimePoint deadline = no_deadline);

  struct ShardAddresses {
    std::optional<IpAddress> address;
    std::optional<IpAddress> route_address;
    TimePoint hold_time = no_deadline;
  };

  CorePort& core_port_;
  std::map<ShardId, ShardAddresses> shards_;
  bool lacks_ipv6_ = false;
  TimePoint now_ = distant_past;
  TimePoint stall_end_time_ = distant_past;
  TimePoint stable_time_ = no_deadline;
  TimePoint address_time_ = distant_past;
  // The address and the shard of the next probes, and of the last ones that returned.
  std::optional<PathProbe> target_;
  std::optional<PathProbe> proven_target_;
  uint32_t path_index_ = 0;
  uint32_t search_index_ = 0;
  // The index of a link probe that has returned during the current silence.
  std::optional<uint32_t> alternative_index_;
  FallbackProbes fallback_probes_;
  RouterProbes link_probes_;
  std::map<ShardId, RouteProbes> route_probes_;
  std::map<ShardId, SourceProbes> source_probes_;
  uint64_t first_link_number_;
  // The probes with `path_index_`. The first has the number `first_number_`.
  std::deque<Probe> probes_;
  uint64_t first_number_ = first_link_number_ + 3 * number_range_size;
  bool is_probe_requested_ = false;
  TimePoint probe_deadline_ = no_deadline;
  TimePoint next_interval_time_ = distant_past;
  // Counted in intervals and not in time, so that a stall of this thread is not held against the path.
  int silent_interval_count_ = suspicion_interval_count;
  bool has_new_return_ = false;
  bool has_new_session_return_ = false;
  bool has_failed_ = false;
  TimePoint last_interval_time_ = distant_past;
  // At the latest poll.
  bool had_address_ = false;
  // When the thread last lost its only probe address. It starts at the first poll, because of an earlier process.
  TimePoint withdrawal_time_ = no_deadline;
  TimePoint last_return_time_ = distant_past;
  TimePoint any_router_return_time_ = distant_past;
  // The latest send time of a probe in `probes_` that has returned.
  TimePoint returned_send_time_ = distant_past;
  Duration round_trip_time_{};
  // The earlier probes had their verdicts at the latest poll().
  TimePoint obsolete_before_ = distant_past;
};

}  // namespace stackbond
