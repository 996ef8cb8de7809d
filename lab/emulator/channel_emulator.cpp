#include "lab/emulator/channel_emulator.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/random.h"
#include "lab/scenario/trace.h"

namespace stackbond::lab {
namespace {

constexpr int64_t never = std::numeric_limits<int64_t>::max();

int64_t to_nanoseconds(Duration duration) { return std::chrono::nanoseconds(duration).count(); }
int64_t to_nanoseconds(TimePoint time) { return to_nanoseconds(time.time_since_epoch()); }
TimePoint to_time_point(int64_t time) { return TimePoint(std::chrono::ceil<Duration>(std::chrono::nanoseconds(time))); }

}  // namespace

double ChannelEmulator::DirectionState::draw_uniform() {
  random_state += 0x9e3779b97f4a7c15;
  return static_cast<double>(mix_bits(random_state) >> 11) * 0x1p-53;
}

ChannelEmulator::ChannelEmulator(const ChannelProfile& profile, const ChannelPlan& plan, TimePoint start)
    : profile_(&profile),
      delay_(to_nanoseconds(plan.delay)),
      trace_origin_(to_nanoseconds(start - 1ms * static_cast<int64_t>(mix_bits(plan.seed) % 1'000'000))),
      first_outage_(to_nanoseconds(start + plan.outage_phase)),
      first_rebinding_(start + plan.nat_rebind_phase) {
  for (const Direction direction : both_directions) {
    DirectionState& state = states_[direction];
    state.nanoseconds_per_byte = 8000 / plan.rate_mbps[direction];
    state.queue_capacity_bytes =
        std::max(static_cast<double>(to_nanoseconds(profile.queue_duration)) / state.nanoseconds_per_byte,
                 static_cast<double>(profile.mtu_bytes));
    state.random_state = mix_bits(mix_bits(plan.seed) + static_cast<uint64_t>(direction));
    state.is_dropping = state.draw_uniform() * 100 < profile.loss_percent;
  }
}

void ChannelEmulator::add_fault(const Fault& fault, TimePoint origin) {
  ScheduledFault& scheduled = faults_.emplace_back();
  scheduled.start = to_nanoseconds(origin + fault.start);
  scheduled.end = fault.duration ? scheduled.start + to_nanoseconds(*fault.duration) : never;
  if (fault.kind == FaultKind::channel_stall) scheduled.rate_factor = 0;
  if (fault.kind == FaultKind::channel_slowdown) scheduled.rate_factor = fault.rate_percent / 100;
  scheduled.is_blackhole = fault.kind == FaultKind::channel_blackhole;
  scheduled.is_affected = {.down = fault.direction != FaultDirection::outbound,
                           .up = fault.direction != FaultDirection::inbound};
}

Transmission ChannelEmulator::transmit(Direction direction, size_t size, TimePoint now) {
  if (size > profile_->mtu_bytes) return {DropCause::mtu, now};

  DirectionState& state = states_[direction];
  const Nanoseconds entry = to_nanoseconds(now);
  if (get_queued_bytes(direction, entry) + static_cast<double>(size) > state.queue_capacity_bytes) {
    return {is_stalled(direction, entry) ? DropCause::stall : DropCause::queue, now};
  }
  const Nanoseconds departure = get_departure_time(direction, size, entry);
  if (departure == never) return {DropCause::stall, now};
  state.idle_time = departure;

  if (const auto cause = find_drop_cause(direction, departure)) return {cause, to_time_point(departure)};
  return {std::nullopt, to_time_point(draw_arrival_time(direction, departure))};
}

uint32_t ChannelEmulator::get_nat_generation(TimePoint now) const {
  if (profile_->nat_rebind_period == Duration::zero() || now < first_rebinding_) return 0;
  return static_cast<uint32_t>((now - first_rebinding_) / profile_->nat_rebind_period) + 1;
}

// Of overlapping faults, the one with the lowest rate applies.
ChannelEmulator::RateSegment ChannelEmulator::find_rate_segment(Direction direction, Nanoseconds time) const {
  RateSegment segment{.end = never};
  for (const ScheduledFault& fault : faults_) {
    if (!fault.is_affected[direction] || fault.end <= time) continue;
    const bool is_active = fault.start <= time;
    if (is_active) segment.factor = std::min(segment.factor, fault.rate_factor);
    segment.end = std::min(segment.end, is_active ? fault.end : fault.start);
  }
  const std::vector<float>& trace = profile_->rate_trace_mbps[direction];
  if (trace.empty() || segment.factor == 0) return segment;
  const Nanoseconds interval = to_nanoseconds(rate_sample_interval);
  const int64_t sample_index = (time - trace_origin_) / interval;
  return {segment.factor * trace[static_cast<size_t>(sample_index) % trace.size()] / profile_->rate_mbps[direction],
          std::min(segment.end, trace_origin_ + (sample_index + 1) * interval)};
}

bool ChannelEmulator::is_stalled(Direction direction, Nanoseconds time) const {
  return std::ranges::any_of(faults_, [&](const ScheduledFault& fault) {
    return fault.is_affected[direction] && fault.rate_factor == 0 && fault.start <= time && time < fault.end;
  });
}

// The queue holds exactly what the rate limiter sends from `now` until it becomes idle.
double ChannelEmulator::get_queued_bytes(Direction direction, Nanoseconds now) const {
  const DirectionState& state = states_[direction];
  double full_rate_duration = 0;
  for (Nanoseconds time = now; time < state.idle_time;) {
    const RateSegment segment = find_rate_segment(direction, time);
    full_rate_duration += static_cast<double>(std::min(segment.end, state.idle_time) - time) * segment.factor;
    time = segment.end;
  }
  return full_rate_duration / state.nanoseconds_per_byte;
}

ChannelEmulator::Nanoseconds ChannelEmulator::get_departure_time(Direction direction, size_t size,
                                                                 Nanoseconds now) const {
  const DirectionState& state = states_[direction];
  double full_rate_duration = static_cast<double>(size) * state.nanoseconds_per_byte;
  for (Nanoseconds time = std::max(now, state.idle_time); time != never;) {
    const RateSegment segment = find_rate_segment(direction, time);
    const double available_duration = static_cast<double>(segment.end - time) * segment.factor;
    if (full_rate_duration < available_duration) return time + std::llround(full_rate_duration / segment.factor);
    full_rate_duration -= available_duration;
    time = segment.end;
  }
  return never;
}

std::optional<DropCause> ChannelEmulator::find_drop_cause(Direction direction, Nanoseconds departure) {
  DirectionState& state = states_[direction];
  if (profile_->loss_percent > 0) {
    const double exit_probability = 1 / profile_->loss_burst_packets;
    const double entry_probability = exit_probability * profile_->loss_percent / (100 - profile_->loss_percent);
    const double sample = state.draw_uniform();
    state.is_dropping = state.is_dropping ? sample >= exit_probability : sample < entry_probability;
  }
  for (const ScheduledFault& fault : faults_) {
    if (fault.is_blackhole && fault.is_affected[direction] && fault.start <= departure && departure < fault.end) {
      return DropCause::blackhole;
    }
  }
  if (const Nanoseconds period = to_nanoseconds(profile_->outage_period); period > 0) {
    // The outage before the first one may still last at time 0.
    const Nanoseconds offset = (departure - first_outage_ + period) % period;
    if (offset < to_nanoseconds(profile_->outage_duration)) return DropCause::outage;
  }
  return state.is_dropping ? std::optional(DropCause::loss) : std::nullopt;
}

ChannelEmulator::Nanoseconds ChannelEmulator::get_delay(Nanoseconds departure) const {
  const std::vector<float>& trace = profile_->delay_trace_ms;
  if (trace.empty()) return delay_;
  const int64_t sample_index = (departure - trace_origin_) / to_nanoseconds(delay_sample_interval);
  return std::llround(trace[static_cast<size_t>(sample_index) % trace.size()] * 1e6);
}

ChannelEmulator::Nanoseconds ChannelEmulator::draw_arrival_time(Direction direction, Nanoseconds departure) {
  DirectionState& state = states_[direction];
  const double jitter = state.draw_uniform() * static_cast<double>(to_nanoseconds(profile_->jitter));
  state.last_arrival =
      std::max(state.last_arrival, departure + get_delay(departure) + static_cast<Nanoseconds>(jitter));
  const bool is_reordered = profile_->reorder_percent > 0 && state.draw_uniform() * 100 < profile_->reorder_percent;
  return state.last_arrival + (is_reordered ? to_nanoseconds(profile_->reorder_delay) : 0);
}

}  // namespace stackbond::lab
