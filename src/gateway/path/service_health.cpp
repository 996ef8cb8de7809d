#include "gateway/path/service_health.h"

#include <algorithm>

#include "gateway/shard/standby_records.h"

namespace stackbond {
namespace {

// Polls are at most one heartbeat apart, so a longer gap than this means that the thread was stalled.
constexpr Duration min_stall_duration = 3 * timing::heartbeat_interval;
constexpr Duration late_heartbeat_gap = standby::response_timeout;
constexpr Duration lateness_window = timing::stall_timeout;
constexpr Duration trunk_count_interval = timing::heartbeat_interval / 2;
constexpr Duration peak_window = 3 * standby::heartbeat_interval;
constexpr Duration min_hold_down_duration = timing::resume_limit;
constexpr Duration max_hold_down_duration = 64 * min_hold_down_duration;

static_assert(2 * trunk::heartbeat_interval < late_heartbeat_gap, "a working trunk must not count as late");

}  // namespace

void ServiceHealth::set_time(TimePoint now) {
  if (now - std::exchange(now_, now) > min_stall_duration) stall_end_time_ = now;
}

void ServiceHealth::update(bool has_quorum, bool expects_trunks) {
  if (!expects_trunks) trunk_time_ = now_;
  (has_quorum ? last_quorum_time_ : last_no_quorum_time_) = now_;
  if (now_ < next_count_time_) return;
  next_count_time_ = now_ + trunk_count_interval;
  total_working_count_ = working_trunk_count_ = 0;
  for (auto& [stream_id, trunk] : trunks_) {
    if (measure_silence(trunk.message_time) >= late_heartbeat_gap) continue;
    detect_lateness(stream_id, trunk);
    if (now_ - trunk.late_time < lateness_window) continue;
    ++total_working_count_;
    if (!auxiliary_ids_.contains(stream_id)) ++working_trunk_count_;
  }
  if (working_trunk_count_ >= peak_trunk_count_ || measure_silence(peak_time_) > peak_window) {
    peak_trunk_count_ = working_trunk_count_;
    peak_time_ = now_;
  }
  if (now_ >= period_end_time_) {
    period_end_time_ = now_ + lateness_window;
    minimum_counts_ = {working_trunk_count_, minimum_counts_[0]};
  }
  minimum_counts_[0] = std::min(minimum_counts_[0], working_trunk_count_);
}

std::vector<StreamId> ServiceHealth::take_trunks_to_test() {
  std::vector<StreamId> stream_ids;
  if (now_ < next_test_time_ || std::exchange(tested_trunk_count_, total_working_count_) <= total_working_count_)
    return stream_ids;
  next_test_time_ = now_ + lateness_window;
  for (const auto& [stream_id, trunk] : trunks_) {
    if (measure_silence(trunk.message_time) < late_heartbeat_gap) stream_ids.push_back(stream_id);
  }
  return stream_ids;
}

Duration ServiceHealth::measure_silence(TimePoint last_time) const {
  return now_ - std::max(last_time, stall_end_time_);
}

void ServiceHealth::record_trunk_message(StreamId stream_id, bool is_heartbeat) {
  const auto entry = is_heartbeat ? trunks_.try_emplace(stream_id, Trunk{now_, now_}).first : trunks_.find(stream_id);
  if (entry == trunks_.end()) return;
  Trunk& trunk = entry->second;
  trunk_time_ = trunk.message_time = now_;
  if (!is_heartbeat) return;
  detect_lateness(stream_id, trunk);
  trunk.heartbeat_time = now_;
  trunk.retransmission_count = streams_.get_retransmission_count(stream_id);
}

void ServiceHealth::set_auxiliary(StreamId stream_id, bool is_auxiliary) {
  auxiliary_ids_.erase(stream_id);
  if (is_auxiliary) auxiliary_ids_.insert(stream_id);
}

// An overloaded server is slow on its busy trunks only, and would be so at any other gateway.
void ServiceHealth::detect_lateness(StreamId stream_id, Trunk& trunk) {
  if (measure_silence(trunk.heartbeat_time) >= late_heartbeat_gap &&
      streams_.get_retransmission_count(stream_id) > trunk.retransmission_count) {
    trunk.late_time = late_time_ = now_;
  }
}

void ServiceHealth::start_hold_down() {
  if (is_held_down()) return;
  hold_down_duration_ =
      std::clamp(2 * get_hold_down_duration_before(now_), min_hold_down_duration, max_hold_down_duration);
  hold_down_end_time_ = now_ + hold_down_duration_;
}

Duration ServiceHealth::get_hold_down_duration_before(TimePoint time) const {
  const bool is_recent = now_ < hold_down_end_time_ + 2 * max_hold_down_duration;
  return is_recent && hold_down_end_time_ - hold_down_duration_ < time ? hold_down_duration_ : 0s;
}

bool ServiceHealth::has_late_trunk() const { return now_ - late_time_ < lateness_window; }

}  // namespace stackbond
