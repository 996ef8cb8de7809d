#include "gateway/service_health.h"

#include <algorithm>

#include "gateway/standby_records.h"

namespace stackbond {
namespace {

// Polls are at most one heartbeat apart, so a longer gap than this means that the thread was stalled.
constexpr Duration min_stall_duration = 3 * timing::heartbeat_interval;
// A grant that shows the same fault at the standby arrives within this time.
constexpr Duration grant_delay = 2 * standby::heartbeat_interval;
// Linux retransmits a segment after 200 ms at the earliest.
constexpr Duration late_heartbeat_gap = 200ms;
constexpr Duration lateness_window = timing::stall_timeout;
constexpr Duration isolation_timeout = timing::progress_timeout + grant_delay;
constexpr Duration min_hold_down_duration = timing::resume_limit;
constexpr Duration max_hold_down_duration = 64 * min_hold_down_duration;

static_assert(2 * trunk::heartbeat_interval < late_heartbeat_gap, "a working trunk must not count as late");
static_assert(2 * grant_delay < timing::progress_timeout, "a router's failure must reach the holder in a grant first");

}  // namespace

void ServiceHealth::set_time(TimePoint now) {
  if (now - std::exchange(now_, now) > min_stall_duration) stall_end_time_ = now;
}

void ServiceHealth::update(const Sample& sample) {
  sample_ = sample;
  (sample.has_quorum ? last_quorum_time_ : last_no_quorum_time_) = now_;
  const bool is_path_up = now_ - sample.last_probe_return_time < grant_delay;
  path_start_time_ = is_path_up ? std::min(path_start_time_, now_) : no_deadline;
  late_start_time_ = are_most_trunks_late() ? std::min(late_start_time_, now_) : no_deadline;
}

Duration ServiceHealth::measure_silence(TimePoint last_time) const {
  return now_ - std::max(last_time, stall_end_time_);
}

void ServiceHealth::record_trunk_heartbeat(StreamId stream_id) {
  Trunk& trunk = trunks_.try_emplace(stream_id, Trunk{now_}).first->second;
  if (measure_silence(std::exchange(trunk.heartbeat_time, now_)) < late_heartbeat_gap) return;
  trunk.late_heartbeat_time = late_heartbeat_time_ = now_;
}

// A silent trunk may belong to a failed server, so silent trunks alone prove nothing.
bool ServiceHealth::are_most_trunks_late() const {
  if (now_ - late_heartbeat_time_ >= lateness_window) return false;
  size_t late_count = 0;
  size_t silent_count = 0;
  for (const auto& [stream_id, trunk] : trunks_) {
    if (now_ - trunk.late_heartbeat_time < lateness_window) {
      ++late_count;
    } else if (measure_silence(trunk.heartbeat_time) >= late_heartbeat_gap) {
      ++silent_count;
    }
  }
  return 2 * (late_count + silent_count) > trunks_.size() && 4 * late_count >= trunks_.size();
}

void ServiceHealth::start_hold_down() {
  if (now_ < hold_down_end_time_) return;
  const bool is_repeated = now_ < hold_down_end_time_ + max_hold_down_duration;
  hold_down_duration_ =
      is_repeated ? std::min(2 * hold_down_duration_, max_hold_down_duration) : min_hold_down_duration;
  hold_down_end_time_ = now_ + hold_down_duration_;
}

bool ServiceHealth::has_lost_ledger() const { return measure_silence(last_quorum_time_) > isolation_timeout; }

bool ServiceHealth::is_path_down() const {
  return measure_silence(sample_.last_probe_return_time) > timing::progress_timeout;
}

bool ServiceHealth::has_stable_path() const { return path_start_time_ <= now_ - timing::progress_timeout; }

bool ServiceHealth::has_lost_servers() const {
  return sample_.has_active_server && measure_silence(sample_.last_trunk_message_time) > isolation_timeout;
}

bool ServiceHealth::has_late_trunks() const { return late_start_time_ <= now_ - grant_delay; }

bool ServiceHealth::may_reach_servers() const {
  return now_ - sample_.last_trunk_message_time < late_heartbeat_gap || !sample_.has_active_server ||
         (!sample_.serves_shard && !is_degraded());
}

}  // namespace stackbond
