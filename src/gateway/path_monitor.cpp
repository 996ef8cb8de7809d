#include "gateway/path_monitor.h"

namespace stackbond {
namespace {

// A probe is lost once one that was sent this much later has returned.
constexpr Duration max_reordering = PathMonitor::suspicion_interval_count * PathMonitor::probe_interval;
// Bounds the history while no probe returns.
constexpr size_t max_probe_count = 4096;

}  // namespace

void PathMonitor::set_address(const std::optional<IpAddress>& address, ShardId shard_id) {
  if (address) {
    target_ = {.address = *address, .shard_id = to_underlying(shard_id)};
    return;
  }
  target_.reset();
  proven_target_.reset();
  silent_interval_count_ = suspicion_interval_count;
  next_interval_time_ = distant_past;
}

bool PathMonitor::handle_packet(ByteView packet) {
  const std::optional<PathProbe> returned = parse_path_probe(packet);
  if (!returned || returned->token != core_port_.get_probe_token()) return false;
  if (!target_) return true;
  if (const uint64_t index = returned->number - first_search_number_; index < path_index_count) {
    if (!is_usable()) alternative_index_ = static_cast<uint32_t>(index);
  } else if (returned->number - first_number_ < probes_.size()) {
    Probe& probe = probes_[returned->number - first_number_];
    probe.verdict = Verdict::confirmed;
    returned_send_time_ = std::max(returned_send_time_, probe.send_time);
    silent_interval_count_ = 0;
    alternative_index_.reset();
  } else {
    return true;
  }
  if (returned->address == target_->address) proven_target_ = target_;
  has_new_return_ = true;
  has_failed_ = false;
  return true;
}

uint64_t PathMonitor::request_probe() {
  is_probe_requested_ = true;
  return get_next_number();
}

TimePoint PathMonitor::poll(TimePoint now) {
  if (!target_) return no_deadline;
  if (std::exchange(has_new_return_, false)) last_return_time_ = now;
  // The latest obsolete probe stays, because it precedes the packets of the next.
  while (probes_.size() > max_probe_count || (probes_.size() > 1 && probes_[1].send_time < obsolete_before_)) {
    probes_.pop_front();
    ++first_number_;
  }
  const bool is_interval_due = now >= next_interval_time_;
  if (std::exchange(is_probe_requested_, false) || is_interval_due) {
    write_probe(get_next_number(), path_index_);
    probes_.push_back({now});
  }
  if (is_interval_due) handle_interval(now);
  obsolete_before_ = returned_send_time_ - max_reordering;
  declare_losses(obsolete_before_);
  return next_interval_time_;
}

void PathMonitor::handle_interval(TimePoint now) {
  next_interval_time_ = now + probe_interval;
  silent_interval_count_ = std::min(silent_interval_count_ + 1, loss_interval_count);
  if (silent_interval_count_ <= suspicion_interval_count) return;
  if (silent_interval_count_ >= switch_interval_count && alternative_index_) {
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
  write_probe(first_search_number_ + index, index);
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

void PathMonitor::write_probe(uint64_t number, uint32_t path_index) {
  const auto write_to_target = [&](PathProbe probe) {
    probe.number = number;
    core_port_.write_probe(probe, {.path_index = path_index});
  };
  write_to_target(*target_);
  if (proven_target_ && proven_target_ != target_) write_to_target(*proven_target_);
}

}  // namespace stackbond
