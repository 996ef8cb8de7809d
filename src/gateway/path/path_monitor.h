#pragma once

#include <map>

#include "base/random.h"
#include "gateway/path/prefix_probes.h"
#include "gateway/path/shard_probes.h"
#include "gateway/path/upstream_path.h"
#include "wire/management.pb.h"

namespace stackbond {

// What the probes show of one thread's paths through the core. A probe returns only if the write, the link, the router
// and, for an announced address, BGP all work, so nothing here predicts what a router does.
class PathMonitor {
 public:
  PathMonitor(CorePort& core_port, RandomSource& random);
  PathMonitor(const PathMonitor&) = delete;
  PathMonitor& operator=(const PathMonitor&) = delete;

  // Call it for each shard of the thread, in any role, before each poll().
  void set_shard(ShardId shard_id, const std::vector<PoolBlock>& blocks, ShardProbing probing);
  // Returns false if `packet` is no probe. `packet_index` is that of CorePort::find_arrival_time().
  bool handle_packet(ByteView packet, size_t packet_index = 0);
  // Pass each to the gateway to which this one forwards the shard's packets, if there is one.
  std::vector<ForeignProbe> take_foreign_probes() { return std::exchange(foreign_probes_, {}); }
  void handle_forwarded_probe(const ForeignProbe& probe);
  // Call it after each write of upstream packets.
  TimePoint poll(TimePoint now);

  // See UpstreamPath.
  using Verdict = WriteVerdict;
  uint64_t request_probe(bool is_ipv4) { return upstream_.request_probe(is_ipv4); }
  [[nodiscard]] Verdict get_verdict(uint64_t number) const { return upstream_.get_verdict(number); }
  [[nodiscard]] bool is_usable() const { return upstream_.is_usable(); }
  [[nodiscard]] uint32_t get_path_index() const { return upstream_.get_path_index(); }
  [[nodiscard]] Duration get_round_trip_time() const { return upstream_.get_round_trip_time(); }
  // Returns the highest one of the last second or two, which bounds the delay from a router to this host.
  [[nodiscard]] Duration get_max_round_trip_time() const { return std::ranges::max(max_round_trip_times_); }
  // Returns when a probe last returned as quickly as from a local router over idle links.
  [[nodiscard]] TimePoint get_local_return_time() const { return local_return_time_; }
  // The upstream packets that were written up to this time have left the link's queue, even if they have no verdict.
  [[nodiscard]] TimePoint get_returned_write_time() const { return returned_write_time_; }
  // Tests whether the router in use has a route for each of `prefixes`. They are those of one bundle, or with 0 all
  // of the shard, whose upstream packets should then wait.
  void probe_sources(ShardId shard_id, std::span<const IpPrefix> prefixes, BundleId bundle_id = {});
  // Returns false for a family of which the thread announces no pool, and so has no source address.
  [[nodiscard]] bool can_probe(bool is_ipv4) const {
    return paths_[get_path_number(upstream_.get_label().router_index, is_ipv4)].get_primary_target().has_value();
  }
  [[nodiscard]] bool has_unproven_sources(ShardId shard_id, BundleId bundle_id = {}) const;

  // The first ignores a silence of up to progress_timeout. The second requires that the probes have returned for as
  // long. The third ignores all but RouterPath::has_lasting_failure().
  [[nodiscard]] PathQuality get_quality() const { return quality_; }
  [[nodiscard]] PathQuality get_stable_quality() const { return stable_quality_; }
  [[nodiscard]] PathQuality get_lasting_quality() const { return lasting_quality_; }
  [[nodiscard]] bool is_down() const { return quality_ == PathQuality::none; }
  // Returns whether the quality is `degraded` only because the routers send the packets to another gateway, which loses
  // none.
  [[nodiscard]] bool depends_on_forwarder() const { return depends_on_forwarder_; }
  // Like is_down(), but a router with the state `stale` counts as working.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Returns whether a router has said that it cannot reach the core, and no other has a default route.
  [[nodiscard]] bool has_lost_uplink() const { return std::ranges::any_of(paths_, &RouterPath::has_lost_uplink); }
  // Return when an IPv4 probe to an announced address last returned, or was forwarded. The second ignores a `stale`
  // router.
  [[nodiscard]] TimePoint get_any_router_return_time() const { return any_router_return_time_; }
  [[nodiscard]] TimePoint get_last_return_time() const { return last_return_time_; }
  // Returns whether the link to a router has just stopped returning probes.
  [[nodiscard]] bool has_new_link_failure() const {
    return std::ranges::any_of(paths_, [](const RouterPath& path) {
      const ProbeSeries& link = path.get_link_series();
      return link.has_ever_returned() && !link.is_returning() && !link.has_failed();
    });
  }
  [[nodiscard]] bool has_silent_flows() const { return std::ranges::any_of(paths_, &RouterPath::has_silent_flows); }
  // Of the shard's IPv4 block probes.
  [[nodiscard]] RouteReturns get_route_returns(ShardId shard_id, uint32_t router_index) const;
  // Requires an earlier set_shard().
  ShardProbes& get_shard_probes(ShardId shard_id) { return shards_.at(shard_id); }

  // Adds this thread's paths. The worst thread decides each state.
  void fill_status(management::GatewayStatus& status) const;
  void fill_status(ShardId shard_id, management::ShardStatus& status) const;

 private:
  void record_return(ShardId shard_id, const ProbeLabel& label, bool is_forwarded);
  void apply_checked_returns();
  void measure_round_trip(const ProbeLabel& label, size_t packet_index);
  void start_round(TimePoint now);
  void select_primary_targets();
  [[nodiscard]] std::optional<IpAddress> select_idle_source(const RouterPath& path);
  void write_prefix_probes(TimePoint now);
  void update_qualities();
  [[nodiscard]] bool holds_shard() const;
  // Returns whether the probes of a held shard arrive on a failed `path` through another gateway.
  [[nodiscard]] bool has_forwarded_probes(const RouterPath& path) const;

  CorePort& core_port_;
  ProbeWriter writer_;
  ProbeRounds rounds_;
  // Indexed by get_path_number().
  std::vector<RouterPath> paths_;
  UpstreamPath upstream_{paths_, writer_};
  // The confirmation probes that have returned, each with the number of the core port's drop check that it waits for.
  std::vector<std::pair<ProbeLabel, uint64_t>> unchecked_returns_;
  std::map<ShardId, ShardProbes> shards_;
  std::map<std::pair<ShardId, BundleId>, PrefixProbes> prefix_probes_;
  uint64_t next_prefix_sequence_ = 0;
  std::vector<ForeignProbe> foreign_probes_;
  TimePoint local_return_time_ = distant_past;
  TimePoint returned_write_time_ = distant_past;
  TimePoint sweep_end_time_ = distant_past;
  TimePoint next_round_time_ = distant_past;
  // The latest round of which a probe has returned.
  uint64_t returned_round_ = 0;
  uint64_t counted_round_ = rounds_.get_round();
  // Of the current period and of the previous one.
  std::array<Duration, 2> max_round_trip_times_{};
  // What has happened since the latest poll.
  bool has_shard_change_ = false;
  bool has_new_return_ = false;
  bool has_any_router_return_ = false;
  bool has_default_router_return_ = false;
  TimePoint any_router_return_time_ = distant_past;
  TimePoint last_return_time_ = distant_past;
  PathQuality quality_ = PathQuality::full;
  PathQuality stable_quality_ = PathQuality::none;
  PathQuality lasting_quality_ = PathQuality::full;
  bool has_failed_ = false;
  bool depends_on_forwarder_ = false;
  bool lacks_ipv6_ = false;
};

}  // namespace stackbond
