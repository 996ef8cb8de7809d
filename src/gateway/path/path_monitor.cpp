#include "gateway/path/path_monitor.h"

namespace stackbond {
namespace {

// A probe is lost once one that was sent this much later has returned.
constexpr Duration max_reordering = PathMonitor::suspicion_interval_count * PathMonitor::probe_interval;
// Bounds the history while no probe returns.
constexpr size_t max_probe_count = 4096;
constexpr int fallback_probes_per_interval = 4;
constexpr Duration route_probe_interval = PathMonitor::probe_interval / 2;
// For all shards. They must leave room for the other probes in the port's ring.
constexpr size_t max_pending_source_count = 64;
// A thread that has lost its roles because of its path normally probes again as a standby within this time.
constexpr Duration max_failure_age = 10s;
// A router applies a withdrawal within 2 s. The second term lets the probes and a grant show that.
constexpr Duration max_withdrawal_delay = 2s + 3 * timing::heartbeat_interval;

// A failed router can return the probes over its stale routes, and send other shards' packets to their former holders.
bool has_better_router(const CorePort& core_port, const RouterProbes& link_probes, uint32_t path_index) {
  const uint32_t router_count = core_port.get_router_count();
  if (!core_port.lacks_default_route(path_index % router_count)) return false;
  for (uint32_t index = 0; index < router_count; ++index) {
    if (link_probes.is_working(index) && !core_port.lacks_default_route(index)) return true;
  }
  return false;
}

}  // namespace

std::vector<IpPrefix> list_standby_probe_prefixes(const std::vector<PoolBlock>& blocks) {
  std::vector<IpPrefix> prefixes;
  for (const PoolBlock& block : blocks) prefixes.push_back({block.get_standby_probe_address(), 32});
  return prefixes;
}

void PathMonitor::fill_status(ShardId /*shard_id*/, management::ShardStatus& status) const {
  status.set_is_core_path_down(is_down());
}

void PathMonitor::set_address(const std::optional<IpAddress>& address, ShardId shard_id) {
  if (address) {
    target_ = {.address = *address, .shard_id = to_underlying(shard_id)};
    return;
  }
  target_.reset();
  proven_target_.reset();
  link_probes_.forget_returns();
  silent_interval_count_ = suspicion_interval_count;
  next_interval_time_ = distant_past;
}

bool PathMonitor::handle_packet(ByteView packet) {
  const std::optional<PathProbe> returned = parse_path_probe(packet);
  if (!returned) {
    // An ICMP error goes to the probe's source, and would show a subscriber the token.
    const std::optional<uint64_t> token = read_quoted_probe_token(packet);
    return token && *token == core_port_.get_probe_token();
  }
  if (returned->token != core_port_.get_probe_token()) return false;
  const uint64_t offset = returned->number - first_link_number_;
  if (offset / number_range_size == 1) {
    const auto entry = route_probes_.find(static_cast<ShardId>(returned->shard_id));
    if (entry != route_probes_.end()) entry->second.rounds.handle_return(offset - number_range_size);
    return true;
  }
  if (offset / number_range_size == 2) {
    const auto entry = source_probes_.find(static_cast<ShardId>(returned->shard_id));
    if (entry != source_probes_.end()) entry->second.handle_return(static_cast<uint32_t>(offset));
    return true;
  }
  if (!target_) return true;
  const uint32_t index = offset < number_range_size ? static_cast<uint32_t>(offset % path_index_count) : path_index_;
  const bool is_default_router = !core_port_.lacks_default_route(index % core_port_.get_router_count());
  // The path then counts as silent, so the writes stop and the router changes as after a failure.
  const bool must_change_router = has_better_router(core_port_, link_probes_, path_index_);
  if (offset < number_range_size) {
    link_probes_.handle_return(offset);
    if (!is_usable() && index != path_index_ && (is_default_router || !must_change_router)) alternative_index_ = index;
    if (!is_usable() && fallback_probes_.handle_return(*returned))
      proven_target_ = {.address = returned->address, .shard_id = returned->shard_id};
  } else if (returned->number - first_number_ < probes_.size()) {
    Probe& probe = probes_[returned->number - first_number_];
    probe.verdict = Verdict::confirmed;
    link_probes_.handle_return(probe.link_number);
    returned_send_time_ = std::max(returned_send_time_, probe.send_time);
    if (!must_change_router) {
      silent_interval_count_ = 0;
      alternative_index_.reset();
    }
  } else {
    return true;
  }
  // Another router can have the new route before the one that carries the packets does.
  if (returned->address == target_->address && (offset >= number_range_size || !is_usable())) proven_target_ = target_;
  has_new_return_ = true;
  has_new_session_return_ |= is_default_router;
  has_failed_ = false;
  return true;
}

uint64_t PathMonitor::request_probe(TimePoint deadline) {
  probe_deadline_ = std::min(probe_deadline_, deadline);
  is_probe_requested_ = true;
  return get_next_number();
}

void PathMonitor::set_shard(ShardId shard_id, const std::vector<PoolBlock>& blocks, ShardProbing probing) {
  const auto find_address = [&](size_t index) -> std::optional<IpAddress> {
    if (index >= blocks.size()) return std::nullopt;
    if (probing.blocks == BlockProbing::held) return blocks[index].get_holder_probe_address();
    return probing.has_standby_route ? std::optional(blocks[index].get_standby_probe_address()) : std::nullopt;
  };
  if (blocks.size() > 1) fallback_probes_.update_addresses(shard_id, find_address);
  const size_t index = fallback_probes_.get_block_index(blocks.size());
  ShardAddresses& shard = shards_[shard_id];
  shard.address = find_address(index);
  shard.hold_time = probing.blocks == BlockProbing::held ? std::min(shard.hold_time, now_) : no_deadline;
  shard.route_address.reset();
  if (probing.blocks == BlockProbing::none || blocks.empty()) return;
  if (probing.blocks == BlockProbing::watched || shard.hold_time > now_ - 2 * timing::resume_limit)
    shard.route_address = blocks[index].get_holder_probe_address();
}

RouteReturns PathMonitor::get_route_returns(ShardId shard_id, uint32_t router_index) const {
  const auto entry = route_probes_.find(shard_id);
  return entry != route_probes_.end() ? entry->second.rounds.get_returns(router_index) : RouteReturns();
}

TimePoint PathMonitor::poll(TimePoint now) {
  if (now - std::exchange(now_, now) > 3 * timing::heartbeat_interval) stall_end_time_ = now;
  const TimePoint route_time = poll_shards(now);
  if (!target_) address_time_ = now;
  const TimePoint deadline = std::min(route_time, poll_address(now));
  stable_time_ = now - last_return_time_ < 2 * timing::heartbeat_interval ? std::min(stable_time_, now) : no_deadline;
  return deadline;
}

TimePoint PathMonitor::poll_shards(TimePoint now) {
  TimePoint deadline = no_deadline;
  for (const auto& [id, shard] : shards_) deadline = std::min(deadline, probe_route(id, shard.route_address, now));
  const auto best = std::ranges::min_element(
      shards_, {}, [](const auto& entry) { return std::pair(!entry.second.address, entry.second.hold_time); });
  if (best != shards_.end()) set_address(best->second.address, best->first);
  return deadline;
}

TimePoint PathMonitor::poll_address(TimePoint now) {
  if (std::exchange(had_address_, target_.has_value()) && !target_) withdrawal_time_ = now;
  withdrawal_time_ = std::min(withdrawal_time_, now);
  if (!target_) return no_deadline;
  if (std::exchange(has_new_return_, false)) {
    any_router_return_time_ = now;
    if (std::exchange(has_new_session_return_, false)) last_return_time_ = now;
    if (silent_interval_count_ == 0) round_trip_time_ = now - returned_send_time_;
  }
  // The latest obsolete probe stays, because it precedes the packets of the next.
  while (probes_.size() > max_probe_count || (probes_.size() > 1 && probes_[1].send_time < obsolete_before_)) {
    probes_.pop_front();
    ++first_number_;
  }
  const bool is_interval_due = now >= next_interval_time_;
  if (is_interval_due) link_probes_.start_round(now);
  if (std::exchange(is_probe_requested_, false) || is_interval_due) {
    write_probe(get_next_number(), path_index_, std::exchange(probe_deadline_, no_deadline));
    probes_.push_back({now, link_probes_.get_number(path_index_)});
  }
  if (is_interval_due) handle_interval(now);
  write_source_probes(now);
  obsolete_before_ = returned_send_time_ - max_reordering;
  declare_losses(obsolete_before_);
  return next_interval_time_;
}

void PathMonitor::handle_interval(TimePoint now) {
  last_interval_time_ = now;
  next_interval_time_ = now + probe_interval;
  const uint32_t router_count = core_port_.get_router_count();
  for (uint32_t index = 0; index < router_count; ++index) {
    if (index != path_index_ % router_count) write_probe(first_link_number_ + link_probes_.get_number(index), index);
  }
  silent_interval_count_ = std::min(silent_interval_count_ + 1, loss_interval_count);
  if (silent_interval_count_ <= suspicion_interval_count) return;
  if (silent_interval_count_ >= switch_interval_count && alternative_index_) {
    // This round's entry in `probes_` is discarded, which must leave no gap for a router that works.
    write_probe(first_link_number_ + link_probes_.get_number(path_index_), path_index_);
    // The packets on the previous path have had so much time that no later one overtakes them.
    path_index_ = *std::exchange(alternative_index_, std::nullopt);
    silent_interval_count_ = suspicion_interval_count;
    next_interval_time_ = now;
    first_number_ += std::exchange(probes_, {}).size();
    return;
  }
  if (silent_interval_count_ >= switch_interval_count) has_failed_ = true;
  if (silent_interval_count_ == loss_interval_count) declare_losses(now - max_reordering);
  search_index_ = search_index_ % (path_index_count - 1) + 1;
  const uint32_t index = (path_index_ + search_index_) % path_index_count;
  const uint64_t number = first_link_number_ + link_probes_.get_number(index);
  write_probe(number, index);
  for (int count = 0; count < fallback_probes_per_interval; ++count) {
    std::optional<PathProbe> probe = fallback_probes_.select_next_target();
    if (!probe) break;
    probe->number = number;
    core_port_.write_probe(*probe, {.path_index = index});
  }
}

bool PathMonitor::has_recent_failure(TimePoint now) const {
  const bool has_only_stale_routes = last_return_time_ < any_router_return_time_ - timing::progress_timeout;
  return (has_failed_ || has_only_stale_routes) &&
         (last_interval_time_ > now - max_failure_age || core_port_.has_lost_default_route());
}

bool PathMonitor::may_use_withdrawn_route(TimePoint now) const { return withdrawal_time_ > now - max_withdrawal_delay; }

void PathMonitor::write_source_probes(TimePoint now) {
  std::erase_if(source_probes_, [](const auto& entry) { return entry.second.is_finished(); });
  if (!is_usable() || !target_) return;
  PathProbe probe = proven_target_.value_or(*target_);
  for (auto& [shard_id, probes] : source_probes_) {
    probe.shard_id = to_underlying(shard_id);
    probes.write_round(now, max_pending_source_count / source_probes_.size(), [&](uint32_t source) {
      probe.number = first_link_number_ + 2 * number_range_size + source;
      probe.source = IpAddress::from_ipv4(source);
      core_port_.write_probe(probe, {.path_index = path_index_});
    });
  }
}

TimePoint PathMonitor::probe_route(ShardId shard_id, const std::optional<IpAddress>& address, TimePoint now) {
  if (!address) {
    route_probes_.erase(shard_id);
    return no_deadline;
  }
  const uint32_t router_count = core_port_.get_router_count();
  if (!route_probes_.contains(shard_id)) {
    route_probes_.emplace(shard_id, RouteProbes{{router_count, timing::progress_timeout / route_probe_interval}});
  }
  auto& [rounds, next_round_time] = route_probes_.at(shard_id);
  if (now < next_round_time) return next_round_time;
  rounds.start_round(now);
  for (uint32_t index = 0; index < router_count; ++index) {
    core_port_.write_probe({.address = *address,
                            .shard_id = to_underlying(shard_id),
                            .number = first_link_number_ + number_range_size + rounds.get_number(index)},
                           {.path_index = index});
  }
  return next_round_time = now + route_probe_interval;
}

std::optional<TimePoint> PathMonitor::find_route_change_time(ShardId shard_id) const {
  const auto entry = route_probes_.find(shard_id);
  if (entry == route_probes_.end()) return std::nullopt;
  const RouterProbes& rounds = entry->second.rounds;
  if (rounds.count_working_routers() < std::max<size_t>(link_probes_.count_working_routers(), 1)) return std::nullopt;
  return rounds.get_recovery_time();
}

bool PathMonitor::has_route_converged(ShardId shard_id) const {
  const auto entry = route_probes_.find(shard_id);
  if (entry == route_probes_.end()) return false;
  const RouterProbes& rounds = entry->second.rounds;
  for (uint32_t index = 0; index < core_port_.get_router_count(); ++index) {
    // Missing link probes do not exempt a router, because a late router returns none for a new address either.
    if (!core_port_.lacks_bgp_session(index) && !rounds.is_working(index)) return false;
  }
  return rounds.count_working_routers() > 0;
}

void PathMonitor::declare_losses(TimePoint sent_before) {
  for (Probe& probe : probes_) {
    if (probe.send_time >= sent_before) break;
    if (probe.verdict == Verdict::pending) probe.verdict = Verdict::unconfirmed;
  }
}

PathMonitor::Verdict PathMonitor::get_verdict(uint64_t number) const {
  if (number >= get_next_number()) return Verdict::pending;
  if (number <= first_number_) return Verdict::unconfirmed;
  const Verdict previous = probes_[number - first_number_ - 1].verdict;
  return previous == Verdict::confirmed ? probes_[number - first_number_].verdict : previous;
}

void PathMonitor::write_probe(uint64_t number, uint32_t path_index, TimePoint deadline) {
  const auto write_to_target = [&](PathProbe probe) {
    probe.number = number;
    core_port_.write_probe(probe, {deadline, path_index});
  };
  write_to_target(*target_);
  if (proven_target_ && proven_target_ != target_) write_to_target(*proven_target_);
}

}  // namespace stackbond
