#include "gateway/counters/outage_recorder.h"

namespace stackbond {
namespace {

// How long a new holder waits for the last router to send it the shard's packets.
constexpr Duration max_route_delay = timing::resume_limit;
// Just below BFD's timeout, for which the core waits if the previous holder's link fails during a handover.
constexpr Duration max_handover_route_delay = 175ms;
constexpr Duration max_vote_delay = timing::stall_timeout;
// Without an owner's copy, a lost packet that was pending in the replica can be taken for a later, delivered one. It
// had waited in the owner's queue for up to 3 s, and for a checkpoint.
constexpr Duration max_pending_age = 3s + trunk::checkpoint_interval;
// The watchdog may have withdrawn the routes of a thread that has read no probe for this long.
constexpr Duration max_probe_silence = standby::lease_duration - timing::heartbeat_interval;
// Bounds the commits that a lossy link causes.
constexpr Duration min_commit_interval = timing::stall_timeout;
constexpr int max_outage_count = 8;

// Extends an overlapping outage of the same gateway, or adds one. Returns false if `record` already covers `outage`.
bool merge_outage(const ledger::ShardOutage& outage, ledger::ShardRecord& record) {
  auto& outages = *record.mutable_outages();
  for (ledger::ShardOutage& listed : outages) {
    if (listed.gateway_id() != outage.gateway_id() || listed.start_unix_ms() > outage.end_unix_ms() ||
        listed.end_unix_ms() < outage.start_unix_ms()) {
      continue;
    }
    if (listed.start_unix_ms() <= outage.start_unix_ms() && listed.end_unix_ms() >= outage.end_unix_ms()) return false;
    listed.set_start_unix_ms(std::min(listed.start_unix_ms(), outage.start_unix_ms()));
    listed.set_end_unix_ms(std::max(listed.end_unix_ms(), outage.end_unix_ms()));
    return true;
  }
  if (outages.size() >= max_outage_count) outages.erase(outages.begin());
  *outages.Add() = outage;
  return true;
}

ledger::ShardOutage extend_outage(ledger::ShardOutage outage, Duration earlier_duration) {
  outage.set_start_unix_ms(std::max<int64_t>(outage.start_unix_ms() - earlier_duration / 1ms, 0));
  return outage;
}

// The replica's time is too late if the standby read it with a delay, or if the holder's packets reached no server
// while its heartbeats reached the standby. What is older than max_copy_age is in the replica.
TimePoint limit_to_witness_times(const ShardState& shard, TimePoint replica_time) {
  const ShardContext& context = shard.context;
  const int64_t now_unix_ms = context.options.convert_to_unix_ms(context.now);
  std::vector<TimePoint> times;
  for (const ServerId id : context.witnesses.get_responsive_ids()) {
    if (const auto unix_ms = static_cast<int64_t>(shard.get_vote(id).accounted_unix_ms); unix_ms != 0)
      times.push_back(context.now - (now_unix_ms - unix_ms) * 1ms);
  }
  if (times.empty() || replica_time == distant_past) return replica_time;
  const auto [earliest_time, latest_time] = std::ranges::minmax(times);
  const TimePoint failure_time = std::min(replica_time, latest_time);
  return std::clamp(earliest_time, failure_time - max_copy_age, failure_time);
}

}  // namespace

OutageRecorder::OutageRecorder(ShardState& shard, GatewayId previous_holder_id, bool has_takeover_outage)
    : shard_(shard),
      previous_holder_id_(previous_holder_id),
      start_time_(shard.context.now),
      has_takeover_outage_(has_takeover_outage),
      probe_return_time_(start_time_),
      collected_time_(start_time_) {
  (previous_holder_id == GatewayId{} && !has_takeover_outage ? shard.accounted_time : takeover_time_) = start_time_;
  if (shard.record.get_record().source() == ledger::ShardRecord::REPLICA)
    shard.accounted_time = limit_to_witness_times(shard, shard.accounted_time);
}

void OutageRecorder::update(bool is_forwarding, bool is_preferred) {
  if (!is_preferred) {
    preference_loss_time_ = std::min(preference_loss_time_, shard_.context.now);
  } else if (const TimePoint time = std::exchange(preference_loss_time_, no_deadline); time != no_deadline) {
    // The core may have sent the packets to a gateway that has failed with its counts.
    add_outage(shard_.get_self_id(), shard_.context.options.convert_to_unix_ms(time),
               shard_.context.now + standby::core_port_delay);
  }
  if (is_awaiting_route()) finish_takeover_outage();
  if (is_awaiting_route()) return;
  collect_link_outages();
  if (takeover_outage_ && shard_.replicator.get_fence().take_owner_copy_loss()) {
    pending_outages_.push_back(extend_outage(*takeover_outage_, max_copy_age + max_pending_age));
    takeover_outage_.reset();
  }
  if (pending_outages_.empty() && !is_forwarding && is_preferred) shard_.accounted_time = probe_return_time_;
}

void OutageRecorder::commit_outages() {
  const ShardContext& context = shard_.context;
  if (pending_outages_.empty() || !context.store.has_quorum()) return;
  if (context.now < next_commit_time_ && checked_revision_ == shard_.record.get_revision()) return;
  checked_revision_ = shard_.record.get_revision();
  ledger::ShardRecord record = shard_.record.get_record();
  std::erase_if(pending_outages_, [&](const ledger::ShardOutage& outage) { return !merge_outage(outage, record); });
  if (pending_outages_.empty() || context.now < next_commit_time_) return;
  next_commit_time_ = context.now + min_commit_interval;
  shard_.record.commit_record(record);
}

void OutageRecorder::finish_takeover_outage() {
  ShardContext& context = shard_.context;
  // A route that worked earlier may have failed since.
  if (context.path.get_stable_quality() == PathQuality::none) {
    takeover_time_ = context.now;
    return;
  }
  const TimePoint deadline = takeover_time_ + max_route_delay;
  const TimePoint end_time = std::max(min_end_time_, context.path.find_route_change_time(shard_.id).value_or(deadline));
  if (context.now < end_time) return;
  const int64_t start_unix_ms = find_takeover_outage_start();
  if (start_unix_ms == 0 && context.now < takeover_time_ + max_vote_delay) return;
  // No probe tests the link of a gateway that only forwards.
  if (has_takeover_outage_ || end_time > shard_.accounted_time + max_handover_route_delay)
    add_outage(previous_holder_id_, start_unix_ms, end_time);
  if (has_takeover_outage_) takeover_outage_ = pending_outages_.back();
  if (has_takeover_outage_ && shard_.record.get_record().source() == ledger::ShardRecord::LEDGER)
    pending_outages_.push_back(extend_outage(pending_outages_.back(), max_copy_age));
  // The route may have changed before this gateway began to serve.
  if (end_time < start_time_) start_time_ = collected_time_ = end_time;
  takeover_time_ = no_deadline;
  probe_return_time_ = context.forwarder.get_last_probe_return_time();
}

// Only a replica comes with that time. Otherwise the witnesses know it, unless they have restarted.
int64_t OutageRecorder::find_takeover_outage_start() const {
  if (shard_.record.get_record().source() != ledger::ShardRecord::LEDGER && shard_.accounted_time != distant_past) {
    return shard_.context.options.convert_to_unix_ms(shard_.accounted_time);
  }
  uint64_t unix_ms = 0;
  for (const ServerId id : shard_.context.witnesses.get_responsive_ids())
    unix_ms = std::max(unix_ms, shard_.get_vote(id).accounted_unix_ms);
  return static_cast<int64_t>(unix_ms);
}

void OutageRecorder::collect_link_outages() {
  const PathMonitor& path = shard_.context.forwarder.get_path_monitor();
  const auto& to_unix_ms = shard_.context.options.convert_to_unix_ms;
  const TimePoint return_time = std::max(probe_return_time_, path.get_last_return_time());
  const Duration silence = return_time - probe_return_time_;
  // A stalled thread sends no probe, so only the carrier shows a failure within the stall.
  const bool has_lost_carrier = silence > 2 * PathMonitor::probe_interval &&
                                shard_.context.core_port.read_carrier_loss_time() > probe_return_time_;
  if (silence > max_probe_silence || has_lost_carrier)
    add_outage(shard_.get_self_id(), to_unix_ms(probe_return_time_), return_time);
  probe_return_time_ = return_time;
  const std::deque<RouterProbes::Gap>& gaps = path.get_link_gaps();
  if (gaps.empty() || gaps.back().end_time <= collected_time_) return;
  for (const auto& [start_time, end_time] : gaps) {
    if (end_time <= collected_time_) continue;
    // The probe that ended the gap may be a later one of the round that started at `end_time`.
    add_outage(shard_.get_self_id(), to_unix_ms(std::max(start_time, start_time_)),
               std::min(end_time + PathMonitor::probe_interval, shard_.context.now));
  }
  collected_time_ = gaps.back().end_time;
}

void OutageRecorder::add_outage(GatewayId gateway_id, int64_t start_unix_ms, TimePoint end_time) {
  const GatewayOptions& options = shard_.context.options;
  if (std::ssize(pending_outages_) < max_outage_count) {
    ledger::ShardOutage& outage = pending_outages_.emplace_back();
    outage.set_gateway_id(to_underlying(gateway_id));
    outage.set_start_unix_ms(start_unix_ms);
  }
  pending_outages_.back().set_end_unix_ms(std::max(start_unix_ms, options.convert_to_unix_ms(end_time)));
}

}  // namespace stackbond
