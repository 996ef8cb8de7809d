#include "gateway/path/path_monitor.h"

namespace stackbond {
namespace {

// For all shards. They must leave room for the other probes in the port's ring.
constexpr size_t max_pending_prefix_count = 64;
// Per poll. Anybody can send a probe.
constexpr size_t max_foreign_probe_count = 1024;
// A further return counts as lost.
constexpr size_t max_unchecked_return_count = 1024;
// A forwarded probe may be this many rounds later than one that has returned directly.
constexpr uint64_t max_reordering_round_count = failure_round_count;

std::vector<RouterPath> make_router_paths(const CorePort& core_port) {
  std::vector<RouterPath> paths;
  for (uint32_t index = 0; index < core_port.get_router_count(); ++index) {
    for (const bool is_ipv4 : {true, false}) paths.emplace_back(core_port, static_cast<uint8_t>(index), is_ipv4);
  }
  return paths;
}

constexpr bool is_failure(PathState state) { return state == PathState::down || state == PathState::unrouted; }

// One batch of upstream packets per round trip is then at least 250,000 packets per second.
constexpr Duration max_local_round_trip_time = 2ms;

// Requires that the router has a BGP session, so that it sends packets here.
bool is_lossy_router(const RouterPath& ipv4, const RouterPath& ipv6) {
  if (ipv4.has_silent_flows() || ipv4.has_outlasted_bfd()) return true;
  // After a failure of the whole link, either family can be the first to show it.
  return !ipv4.is_suspected() && (ipv6.has_silent_flows() || ipv6.get_state() == PathState::down);
}

// A dead member may be why the routes are missing, and a thread without a role only remembers their failure.
management::PathStatus::State get_reported_state(const RouterPath& path) {
  if (path.has_silent_flows() && path.get_link_series().is_returning()) return management::PathStatus::PARTIAL;
  switch (path.get_state()) {
    case PathState::down:
      return management::PathStatus::DOWN;
    case PathState::unrouted:
      return management::PathStatus::UNROUTED;
    case PathState::partial:
      return management::PathStatus::PARTIAL;
    case PathState::stale:
      return management::PathStatus::STALE;
    case PathState::up:
      return management::PathStatus::UP;
    case PathState::reachable:
      return management::PathStatus::REACHABLE;
    case PathState::unknown:
      break;
  }
  return management::PathStatus::UNKNOWN;
}

}  // namespace

PathMonitor::PathMonitor(CorePort& core_port, RandomSource& random)
    : core_port_(core_port),
      writer_(core_port, core_port.find_probe_token().value_or(random.generate_uint64())),
      paths_(make_router_paths(core_port)) {}

void PathMonitor::set_shard(ShardId shard_id, const std::vector<PoolBlock>& blocks, ShardProbing probing) {
  ShardProbes& shard = shards_.try_emplace(shard_id, shard_id, paths_, rounds_).first->second;
  if (shard.set_probing(blocks, probing)) has_shard_change_ = true;
}

bool PathMonitor::handle_packet(ByteView packet, size_t packet_index) {
  const std::optional<PathProbe> probe = parse_path_probe(packet);
  if (!probe) return false;
  const auto shard_id = static_cast<ShardId>(probe->shard_id);
  const ProbeLabel label = ProbeLabel::decode(probe->number);
  if (probe->token == writer_.get_token()) {
    record_return(shard_id, label, /*is_forwarded=*/false);
    measure_round_trip(label, packet_index);
    return true;
  }
  // Where some flows are dead, or only small packets pass, the arrival of a probe says nothing about the packets.
  const size_t path_number = get_path_number(label);
  const bool is_path_down = path_number < paths_.size() && paths_[path_number].may_drop_large_packets();
  if ((label.kind == ProbeKind::block || label.kind == ProbeKind::prefix) && !is_path_down &&
      foreign_probes_.size() < max_foreign_probe_count && !has_silent_flows()) {
    foreign_probes_.push_back({shard_id, probe->token, probe->number});
  }
  return true;
}

// The arrival time excludes a stall of this thread. Other probes can be written later in their round.
void PathMonitor::measure_round_trip(const ProbeLabel& label, size_t packet_index) {
  const uint64_t age = label.get_age(rounds_.get_round());
  if (!(label.is_primary || label.kind == ProbeKind::link) || age > ProbeRounds::max_age) return;
  const std::optional<TimePoint> time = core_port_.find_arrival_time(packet_index);
  if (!time) return;
  const Duration round_trip_time = *time - rounds_.get_send_time(age);
  max_round_trip_times_[0] = std::max(max_round_trip_times_[0], round_trip_time);
  if (round_trip_time < max_local_round_trip_time) local_return_time_ = *time;
}

void PathMonitor::handle_forwarded_probe(const ForeignProbe& probe) {
  const ProbeLabel label = ProbeLabel::decode(probe.number);
  if (probe.token == writer_.get_token() && (label.kind == ProbeKind::block || label.kind == ProbeKind::prefix))
    record_return(probe.shard_id, label, /*is_forwarded=*/true);
}

void PathMonitor::record_return(ShardId shard_id, const ProbeLabel& label, bool is_forwarded) {
  if (get_path_number(label) >= paths_.size()) return;
  RouterPath& path = paths_[get_path_number(label)];
  if (path.has_lost_uplink()) return;
  if (label.kind == ProbeKind::confirmation) {
    returned_write_time_ = std::max(returned_write_time_, upstream_.find_send_time(label));
    if (unchecked_returns_.size() < max_unchecked_return_count)
      unchecked_returns_.emplace_back(label, core_port_.request_drop_check());
    return apply_checked_returns();
  }
  if (label.kind == ProbeKind::sweep || label.kind == ProbeKind::sweep_control) return path.record_return(label, 0);
  if (label.kind == ProbeKind::prefix) {
    for (auto entry = prefix_probes_.lower_bound({shard_id, {}});
         entry != prefix_probes_.end() && entry->first.first == shard_id; ++entry)
      entry->second.record_return(label);
    return;
  }
  const uint64_t age = label.get_age(rounds_.get_round());
  if (age > ProbeRounds::max_age) return;
  has_new_return_ = true;
  if (const auto entry = shards_.find(shard_id); entry != shards_.end() && label.kind != ProbeKind::link)
    entry->second.record_return(label, age, is_forwarded);
  if (!is_forwarded) {
    returned_round_ = std::max(returned_round_, rounds_.get_round() - age);
    path.record_return(label, age);
  }
  if (!(label.is_primary || is_forwarded) || !label.is_ipv4) return;
  has_any_router_return_ = true;
  has_default_router_return_ = has_default_router_return_ || !path.lacks_default_route();
}

void PathMonitor::apply_checked_returns() {
  auto entry = unchecked_returns_.begin();
  for (; entry != unchecked_returns_.end() && core_port_.is_drop_check_finished(entry->second); ++entry)
    upstream_.record_return(entry->first, core_port_.get_silent_drop_count());
  unchecked_returns_.erase(unchecked_returns_.begin(), entry);
}

TimePoint PathMonitor::poll(TimePoint now) {
  apply_checked_returns();
  if (std::exchange(has_any_router_return_, false)) any_router_return_time_ = now;
  if (std::exchange(has_default_router_return_, false)) last_return_time_ = now;
  const bool is_round_due = now >= next_round_time_;
  const bool has_shard_change = std::exchange(has_shard_change_, false);
  if (is_round_due) {
    start_round(now);
  } else if (has_shard_change) {
    select_primary_targets();
  }
  upstream_.poll(now);
  write_prefix_probes(now);
  const TimePoint deadline = std::min(next_round_time_, unchecked_returns_.empty() ? no_deadline : now + 1ms);
  if (!std::exchange(has_new_return_, false) && !is_round_due && !has_shard_change) return deadline;
  const uint64_t loss_age =
      std::min(rounds_.get_round() - returned_round_ + max_reordering_round_count, ProbeRounds::max_age - 1);
  for (; counted_round_ + loss_age <= rounds_.get_round(); ++counted_round_) {
    for (RouterPath& path : paths_) path.count_round(rounds_.get_round() - counted_round_);
  }
  for (auto& [shard_id, shard] : shards_) {
    shard.write_first_probes(now, writer_);
    shard.find_gaps(loss_age);
  }
  update_qualities();
  return deadline;
}

void PathMonitor::start_round(TimePoint now) {
  const bool was_stalled = std::exchange(next_round_time_, now + probe_interval) < now - 3 * probe_interval;
  rounds_.start_round(now);
  if (rounds_.get_round() % count_rounds(timing::stall_timeout) == 0)
    max_round_trip_times_ = {0s, max_round_trip_times_[0]};
  for (RouterPath& path : paths_) path.advance_round(was_stalled);
  for (auto& [shard_id, shard] : shards_) shard.advance_round();
  select_primary_targets();
  upstream_.advance_round();
  // A member of a link aggregate may have failed just before a handover.
  if (holds_shard()) sweep_end_time_ = now + FlowSweep::max_detection_time;
  for (RouterPath& path : paths_)
    path.write_probes(rounds_.get_round(), select_idle_source(path), /*needs_sweep=*/now < sweep_end_time_, writer_);
  for (auto& [shard_id, shard] : shards_) shard.write_probes(writer_);
}

// An address that still returns stays until an announced one does, because a router may apply a withdrawal late.
void PathMonitor::select_primary_targets() {
  for (size_t number = 0; number < paths_.size(); ++number) {
    RouterPath& path = paths_[number];
    std::optional<ShardProbes::Candidate> best;
    for (const auto& [shard_id, shard] : shards_) {
      const std::optional<ShardProbes::Candidate> candidate = shard.find_candidate(number);
      if (candidate && (!best || candidate->get_rank() > best->get_rank())) best = candidate;
    }
    if (best && !best->is_returning && path.get_primary_series().is_returning()) continue;
    path.set_primary_target(best ? std::optional(best->target) : std::nullopt, best ? best->held_block : std::nullopt);
  }
}

// The source is in a pool, so that a link probe meets the same reverse path check as a subscriber's packet. While the
// probes are silent they try each block, because the routers may lack the routes of some.
std::optional<IpAddress> PathMonitor::select_idle_source(const RouterPath& path) {
  if (path.get_primary_target()) return std::nullopt;
  size_t count = 0;
  for (const auto& [shard_id, shard] : shards_) count += shard.get_addresses(path.get_label().is_ipv4).size();
  if (count == 0) return std::nullopt;
  size_t index = path.get_link_series().select_flow(rounds_.get_round()).port_index % count;
  for (const auto& [shard_id, shard] : shards_) {
    const std::vector<ProbeAddresses>& addresses = shard.get_addresses(path.get_label().is_ipv4);
    if (index < addresses.size()) return addresses[index].source;
    index -= addresses.size();
  }
  return std::nullopt;
}

void PathMonitor::probe_sources(ShardId shard_id, std::span<const IpPrefix> prefixes, BundleId bundle_id) {
  prefix_probes_.insert_or_assign({shard_id, bundle_id}, PrefixProbes(prefixes, next_prefix_sequence_));
  next_prefix_sequence_ += prefixes.size();
}

bool PathMonitor::has_unproven_sources(ShardId shard_id, BundleId bundle_id) const {
  const auto entry = prefix_probes_.find({shard_id, bundle_id});
  return entry != prefix_probes_.end() && !entry->second.is_finished();
}

// They repeat the headers of the primary probes where they can, and vary the port like any silent series.
void PathMonitor::write_prefix_probes(TimePoint now) {
  std::erase_if(prefix_probes_, [](const auto& entry) { return entry.second.is_finished(); });
  if (!upstream_.is_usable()) return;
  for (auto& [key, probes] : prefix_probes_) {
    const size_t max_count = max_pending_prefix_count / prefix_probes_.size();
    probes.write_round(now, max_count, [&, id = key.first](uint64_t sequence, const IpAddress& address) {
      const RouterPath& path = paths_[get_path_number(upstream_.get_label().router_index, address.is_ipv4())];
      ProbeLabel label = path.get_label();
      label.kind = ProbeKind::prefix;
      label.flow = {ProbeFlow::from_round(rounds_.get_round()).port_index, upstream_.get_label().flow.tunnel_index};
      label.sequence = sequence;
      if (path.get_primary_target()) {
        writer_.write_probe({path.get_primary_target()->source, address, id, label});
      }
    });
  }
}

bool PathMonitor::holds_shard() const {
  return std::ranges::any_of(shards_, [](const auto& entry) { return entry.second.is_held(); });
}

bool PathMonitor::has_forwarded_probes(const RouterPath& path) const {
  if (!is_failure(path.get_state())) return false;
  const size_t path_number = get_path_number(path.get_label());
  return std::ranges::any_of(
      shards_, [&](const auto& entry) { return entry.second.is_held() && entry.second.has_arrivals(path_number); });
}

// A router without this thread's routes sends the packets to another gateway, so that is a fault only if no router has
// them.
void PathMonitor::update_qualities() {
  const auto is_any_router = [this](const auto& predicate) {
    for (size_t number = 0; number < paths_.size(); number += 2) {
      if (!paths_[number].lacks_default_route() && predicate(paths_[number], paths_[number + 1])) return true;
    }
    return false;
  };
  const bool has_lossy_router = is_any_router(is_lossy_router);
  const auto rate_paths = [&](const auto& is_working) {
    if (!is_any_router([&](const RouterPath& ipv4, const RouterPath& /*ipv6*/) { return is_working(ipv4); }))
      return PathQuality::none;
    const bool has_both = is_any_router(
        [&](const RouterPath& ipv4, const RouterPath& ipv6) { return is_working(ipv4) && is_working(ipv6); });
    return has_both ? PathQuality::full : PathQuality::degraded;
  };
  const PathQuality current = rate_paths([](const RouterPath& path) { return !is_failure(path.get_state()); });
  const PathQuality stable = rate_paths([](const RouterPath& path) {
    return path.is_stable() || (!path.get_label().is_ipv4 && !path.get_primary_target());
  });
  const PathQuality lasting =
      rate_paths([is_holder = holds_shard()](const RouterPath& path) { return !path.has_lasting_failure(is_holder); });
  const bool has_suspected_router = is_any_router([](const RouterPath& ipv4, const RouterPath& ipv6) {
    return ipv4.is_suspected() || ipv6.is_suspected() || (ipv4.has_route_failure() && !ipv4.is_working());
  });
  const bool has_forwarder =
      is_any_router([this](const RouterPath& ipv4, const RouterPath& /*ipv6*/) { return has_forwarded_probes(ipv4); });
  const PathQuality minimum = has_forwarder ? PathQuality::degraded : PathQuality::none;
  const PathQuality maximum = has_lossy_router ? PathQuality::degraded : PathQuality::full;
  quality_ = std::clamp(current, minimum, maximum);
  stable_quality_ = std::min(stable, has_suspected_router ? PathQuality::degraded : maximum);
  lasting_quality_ = std::clamp(lasting, minimum, maximum);
  depends_on_forwarder_ =
      !has_lossy_router && current < PathQuality::full && is_any_router([this](auto& ipv4, auto& ipv6) {
        const auto has_packets = [this](const RouterPath& path) {
          return !is_failure(path.get_state()) || has_forwarded_probes(path);
        };
        return has_packets(ipv4) && has_packets(ipv6);
      });
  lacks_ipv6_ = current == PathQuality::degraded;
  has_failed_ = std::ranges::all_of(paths_, [this](const RouterPath& path) {
    return !path.get_label().is_ipv4 || (is_failure(path.get_state()) && !has_forwarded_probes(path));
  });
}

RouteReturns PathMonitor::get_route_returns(ShardId shard_id, uint32_t router_index) const {
  const auto entry = shards_.find(shard_id);
  if (entry == shards_.end()) return {};
  return entry->second.get_route_returns(get_path_number(router_index, /*is_ipv4=*/true));
}

void PathMonitor::fill_status(management::GatewayStatus& status) const {
  if (is_down()) status.set_is_core_path_down(true);
  if (lacks_ipv6_) status.set_lacks_ipv6(true);
  for (size_t number = 0; number < paths_.size(); ++number) {
    const RouterPath& path = paths_[number];
    if (std::ssize(status.paths()) <= static_cast<int>(number)) status.add_paths();
    management::PathStatus& output = *status.mutable_paths(static_cast<int>(number));
    output.set_router(core_port_.get_router_name(path.get_label().router_index));
    output.set_is_ipv6(!path.get_label().is_ipv4);
    output.set_state(std::max(output.state(), get_reported_state(path)));
    output.set_sent_probes(output.sent_probes() + path.get_sent_count());
    output.set_lost_probes(output.lost_probes() + path.get_lost_count());
  }
}

// A router that is silent or stale has its own problem in the status.
void PathMonitor::fill_status(ShardId shard_id, management::ShardStatus& status) const {
  status.set_is_core_path_down(is_down());
  const auto entry = shards_.find(shard_id);
  for (size_t number = 0; number < paths_.size() && entry != shards_.end(); ++number) {
    const RouterPath& ipv4 = paths_[number / 2 * 2];
    if (!entry->second.has_lost_route(number) || !ipv4.is_working() || ipv4.lacks_default_route()) continue;
    number % 2 == 0 ? status.set_is_core_path_down(true) : status.set_lacks_ipv6(true);
  }
}

}  // namespace stackbond
