#include "gateway/path_monitor.h"

namespace stackbond {
namespace {

// A probe is lost once one that was sent this much later has returned.
constexpr Duration max_reordering = PathMonitor::suspicion_interval_count * PathMonitor::probe_interval;
// Bounds the history while no probe returns. A later return of an older probe proves nothing.
constexpr size_t max_probe_count = 4096;

}  // namespace

void PathMonitor::set_address(const std::optional<IpAddress>& address, ShardId shard_id) {
  if (address) {
    target_ = {.address = *address, .shard_id = to_underlying(shard_id)};
    return;
  }
  target_.reset();
  proven_target_.reset();
  silent_interval_count_ = loss_interval_count;
  next_interval_time_ = distant_past;
}

bool PathMonitor::handle_packet(ByteView packet) {
  const std::optional<PathProbe> returned = parse_path_probe(packet);
  if (!returned || returned->token != core_port_.get_probe_token()) return false;
  if (!target_ || returned->number - first_number_ >= probes_.size()) return true;
  if (returned->address == target_->address) proven_target_ = target_;
  Probe& probe = probes_[returned->number - first_number_];
  probe.verdict = Verdict::confirmed;
  // The packets since the latest probe have used the current index.
  if (!is_usable()) path_index_ = probe.path_index;
  returned_send_time_ = std::max(returned_send_time_, probe.send_time);
  silent_interval_count_ = 0;
  has_new_return_ = true;
  return true;
}

uint64_t PathMonitor::request_probe() {
  is_probe_requested_ = true;
  return get_next_number();
}

TimePoint PathMonitor::poll(TimePoint now) {
  if (!target_) return no_deadline;
  if (std::exchange(has_new_return_, false)) last_return_time_ = now;
  // The latest resolved probe stays, because it precedes the packets of the next.
  const auto is_obsolete = [this](const Probe& probe) {
    return probe.verdict != Verdict::pending && probe.send_time < returned_send_time_ - max_reordering;
  };
  while (probes_.size() > max_probe_count || (probes_.size() > 1 && is_obsolete(probes_[1]))) {
    probes_.pop_front();
    ++first_number_;
  }
  const bool is_interval_due = now >= next_interval_time_;
  if (is_interval_due || is_probe_requested_) send_probe(now);
  if (is_interval_due) {
    next_interval_time_ = now + probe_interval;
    if (++silent_interval_count_ >= suspicion_interval_count) ++path_index_;
  }
  const TimePoint loss_time =
      silent_interval_count_ >= loss_interval_count ? now - max_reordering : returned_send_time_ - max_reordering;
  for (Probe& probe : probes_) {
    if (probe.send_time >= loss_time) break;
    if (probe.verdict == Verdict::pending) probe.verdict = Verdict::unconfirmed;
  }
  return next_interval_time_;
}

PathMonitor::Verdict PathMonitor::get_verdict(uint64_t number) const {
  if (number >= get_next_number()) return Verdict::pending;
  if (number <= first_number_) return Verdict::unconfirmed;
  const Verdict previous = probes_[number - first_number_ - 1].verdict;
  return previous == Verdict::confirmed ? probes_[number - first_number_].verdict : previous;
}

void PathMonitor::send_probe(TimePoint now) {
  is_probe_requested_ = false;
  const auto write_probe = [&](PathProbe probe) {
    probe.number = get_next_number();
    core_port_.write_probe(probe, {.path_index = path_index_});
  };
  write_probe(*target_);
  if (proven_target_ && proven_target_ != target_) write_probe(*proven_target_);
  probes_.push_back({now, path_index_});
}

}  // namespace stackbond
