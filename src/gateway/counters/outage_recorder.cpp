#include "gateway/counters/outage_recorder.h"

#include "gateway/counters/outage_list.h"

namespace stackbond {
namespace {

constexpr Duration max_vote_delay = timing::stall_timeout;
// Without an owner's copy, a lost packet that was pending in the replica can be taken for a later, delivered one. It
// had waited in the owner's queue for up to 3 s, and for a checkpoint.
constexpr Duration max_pending_age = 3s + trunk::checkpoint_interval;
// The watchdog may have withdrawn the routes of a thread that has sent no probe for this long.
constexpr Duration max_probe_silence = standby::lease_duration - timing::heartbeat_interval;
// Bounds the commits that a lossy link causes.
constexpr Duration min_commit_interval = timing::stall_timeout;
// A busy host pauses often, and loses no packet by that.
constexpr Duration min_pause_commit_interval = 10 * min_commit_interval;

ledger::ShardOutage extend_outage(ledger::ShardOutage outage, Duration earlier_duration) {
  // 0 means an unknown start.
  if (outage.start_unix_ms() != 0)
    outage.set_start_unix_ms(std::max<int64_t>(outage.start_unix_ms() - earlier_duration / 1ms, 1));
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
      phase_(has_takeover_outage ? Phase::takeover : Phase::handover) {
  if (previous_holder_id == GatewayId{} && !has_takeover_outage) {
    phase_ = Phase::first_start;
    shard.accounted_time = start_time_;
  }
  if (shard.record.get_record().source() == ledger::ShardRecord::REPLICA)
    shard.accounted_time = limit_to_witness_times(shard, shard.accounted_time);
}

void OutageRecorder::update(bool is_preferred) {
  const TimePoint now = shard_.context.now;
  if (!is_preferred) {
    preference_loss_time_ = std::min(preference_loss_time_, now);
  } else if (const TimePoint time = std::exchange(preference_loss_time_, no_deadline); time != no_deadline) {
    // The core may have sent the packets to a gateway that has failed with its counts.
    add_outage(shard_.get_self_id(), to_unix_ms(time), now + standby::core_port_delay);
  }
  // The routers may lack the routes for less than a probe interval. The gap of a longer loss extends this outage.
  const std::optional<RouteLoss> loss = shard_.context.core_port.find_route_loss();
  if (loss && loss->end_time > route_loss_time_) {
    route_loss_time_ = loss->end_time;
    add_outage(shard_.get_self_id(), to_unix_ms(std::max(loss->start_time, start_time_)),
               loss->end_time + timing::heartbeat_interval);
  }
  for (const auto& [gateway_id, start_time] : shard_.peer_receiver.take_link_failures())
    add_outage(gateway_id, to_unix_ms(start_time), now);
  ShardProbes& probes = shard_.context.path.get_shard_probes(shard_.id);
  open_gap_time_ = probes.has_open_gap() ? std::min(open_gap_time_, now) : no_deadline;
  if (probes.get_covered_time() == distant_past) return;
  if (phase_ == Phase::takeover && now < start_time_ + max_vote_delay && find_takeover_outage_start() == 0) return;
  const std::vector<ProbeGap> gaps = probes.take_gaps();
  // The probes have run since this gateway's previous tenure.
  if (phase_ != Phase::serving && (gaps.empty() || gaps.front().start_time != distant_past))
    finish_first_gap({distant_past, shard_.accounted_time == distant_past || phase_ == Phase::takeover
                                        ? start_time_
                                        : shard_.accounted_time});
  for (const ProbeGap& gap : gaps) {
    gap_end_time_ = std::max(gap_end_time_, gap.end_time);
    if (phase_ != Phase::serving) {
      finish_first_gap(gap);
    } else if (gap.end_time > shard_.accounted_time) {
      record_gap(shard_.get_self_id(), gap);
    }
  }
  if (takeover_outage_ && shard_.replicator.get_fence().take_owner_copy_loss()) {
    pending_outages_.push_back(extend_outage(*takeover_outage_, max_copy_age + max_pending_age));
    takeover_outage_.reset();
    // A handover may precede the commit, and the successor then lists the outage from this time.
    const Duration age = (to_unix_ms(now) - pending_outages_.back().start_unix_ms()) * 1ms;
    if (pending_outages_.back().start_unix_ms() != 0)
      shard_.accounted_time = std::min(shard_.accounted_time, now - age);
  }
  // The gap may turn out to have begun before the latest complete round.
  if (probes.has_open_gap()) {
    shard_.accounted_time = std::min(shard_.accounted_time, probes.get_open_gap_start());
  } else if (pending_outages_.empty() && is_preferred) {
    shard_.accounted_time = std::max(shard_.accounted_time, probes.get_covered_time());
  }
}

void OutageRecorder::finish_first_gap(const ProbeGap& gap) {
  gap_end_time_ = gap.end_time;
  const Phase phase = std::exchange(phase_, Phase::serving);
  if (phase == Phase::handover && shard_.accounted_time != distant_past) {
    if (gap.end_time > shard_.accounted_time)
      record_gap(previous_holder_id_, {shard_.accounted_time, gap.end_time, gap.has_loss});
  } else if (phase != Phase::first_start) {
    add_outage(previous_holder_id_, find_takeover_outage_start(),
               gap.end_time + shard_.context.path.get_round_trip_time());
    takeover_outage_ = pending_outages_.back();
    if (shard_.record.get_record().source() == ledger::ShardRecord::LEDGER)
      pending_outages_.push_back(extend_outage(pending_outages_.back(), max_copy_age));
  }
}

// A stalled thread sends no probe, so only the carrier shows a failure within the stall.
void OutageRecorder::record_gap(GatewayId gateway_id, const ProbeGap& gap) {
  const ShardContext& context = shard_.context;
  const Duration duration = gap.end_time - gap.start_time;
  if (gap.has_loss || duration > max_probe_silence || context.core_port.read_carrier_loss_time() > gap.start_time) {
    // The probes that ended the gap have reached the routers after their send time.
    add_outage(gateway_id, to_unix_ms(gap.start_time), gap.end_time + context.path.get_round_trip_time());
  } else if (duration > max_unlisted_gap) {
    pending_pause_duration_ += duration;
  }
}

// Only a replica comes with that time. Otherwise the witnesses know it, unless they have restarted.
int64_t OutageRecorder::find_takeover_outage_start() const {
  if (shard_.record.get_record().source() != ledger::ShardRecord::LEDGER && shard_.accounted_time != distant_past)
    return to_unix_ms(shard_.accounted_time);
  uint64_t unix_ms = 0;
  for (const ServerId id : shard_.context.witnesses.get_responsive_ids())
    unix_ms = std::max(unix_ms, shard_.get_vote(id).accounted_unix_ms);
  return static_cast<int64_t>(unix_ms);
}

void OutageRecorder::add_outage(GatewayId gateway_id, int64_t start_unix_ms, TimePoint end_time) {
  if (std::ssize(pending_outages_) < max_outage_count) {
    ledger::ShardOutage& outage = pending_outages_.emplace_back();
    outage.set_gateway_id(to_underlying(gateway_id));
    outage.set_start_unix_ms(start_unix_ms);
  }
  // In a full list the last one covers this too. A gap is reported at its end, so it can have begun earlier.
  ledger::ShardOutage& outage = pending_outages_.back();
  outage.set_start_unix_ms(std::min(outage.start_unix_ms(), start_unix_ms));
  outage.set_end_unix_ms(std::max({outage.end_unix_ms(), start_unix_ms, to_unix_ms(end_time)}));
}

// A short gap needs one commit instead of two. A new shard loses nothing before it has a subscriber.
std::optional<ledger::ShardOutage> OutageRecorder::find_open_outage() const {
  const ShardContext& context = shard_.context;
  if (open_gap_time_ > context.now - min_commit_interval) return std::nullopt;
  if (phase_ == Phase::first_start && shard_.replicator.get_fence().get_bundle_count() == 0) return std::nullopt;
  const bool is_own = phase_ == Phase::serving || phase_ == Phase::first_start;
  const TimePoint gap_start_time = context.path.get_shard_probes(shard_.id).get_open_gap_start();
  ledger::ShardOutage outage;
  outage.set_gateway_id(to_underlying(is_own ? shard_.get_self_id() : previous_holder_id_));
  outage.set_start_unix_ms(is_own ? to_unix_ms(phase_ == Phase::serving ? gap_start_time : start_time_)
                                  : find_takeover_outage_start());
  outage.set_end_unix_ms(std::max(outage.start_unix_ms(), to_unix_ms(context.now)));
  outage.set_is_open(true);
  return outage;
}

void OutageRecorder::commit_outages() {
  const ShardContext& context = shard_.context;
  const ledger::ShardRecord& current = shard_.record.get_record();
  if (const auto [duration, total_ms] = std::exchange(proposed_pauses_, {}); current.unobserved_ms() >= total_ms)
    pending_pause_duration_ -= duration;
  const bool is_listed_as_open = has_open_outage(current);
  const std::optional<ledger::ShardOutage> open_outage = is_listed_as_open ? std::nullopt : find_open_outage();
  const bool has_ended = is_listed_as_open && phase_ == Phase::serving && open_gap_time_ == no_deadline;
  const bool is_pause_due = pending_pause_duration_ > 0s && context.now >= next_pause_commit_time_;
  if ((pending_outages_.empty() && !open_outage && !has_ended && !is_pause_due) || !context.store.has_quorum()) return;
  if (context.now < next_commit_time_ && checked_revision_ == shard_.record.get_revision()) return;
  checked_revision_ = shard_.record.get_revision();
  ledger::ShardRecord record = current;
  std::erase_if(pending_outages_, [&](const ledger::ShardOutage& outage) { return !merge_outage(outage, record); });
  if ((pending_outages_.empty() && !open_outage && !has_ended && !is_pause_due) || context.now < next_commit_time_)
    return;
  if (has_ended) close_outage(to_unix_ms(gap_end_time_), record);
  if (open_outage) merge_outage(*open_outage, record);
  if (pending_pause_duration_ > 0s) {
    record.set_unobserved_ms(record.unobserved_ms() +
                             std::chrono::ceil<std::chrono::milliseconds>(pending_pause_duration_).count());
    proposed_pauses_ = {pending_pause_duration_, record.unobserved_ms()};
    next_pause_commit_time_ = context.now + min_pause_commit_interval;
  }
  next_commit_time_ = context.now + min_commit_interval;
  shard_.record.commit_record(record);
}

}  // namespace stackbond
