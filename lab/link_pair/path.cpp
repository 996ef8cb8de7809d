#include "lab/link_pair/path.h"

#include <algorithm>

#include "base/random.h"

namespace stackbond::lab {
namespace {

constexpr size_t trace_opportunity_size = 1500;

double to_microseconds(TimePoint time) { return static_cast<double>(time.time_since_epoch().count()); }

bool is_in_outage(const PathOptions& options, TimePoint time) {
  return options.outage_period > Duration::zero() &&
         options.outage_period - time.time_since_epoch() % options.outage_period <= options.outage_duration;
}

}  // namespace

Path::Path(PathOptions initial_options, uint64_t seed)
    : options(std::move(initial_options)),
      random_(seed),
      seed_(seed),
      queue_capacity_(std::max(options.rate_mbps * 125'000 * to_seconds(options.queue_duration), 1500.0)) {}

bool Path::pass_policer(size_t size, TimePoint time) {
  if (options.policer_mbps == 0) return true;
  const double byte_time_us = 8 / options.policer_mbps;
  const double now_us = to_microseconds(time);
  const double empty_time_us = std::max(policer_empty_time_us_, now_us - options.policer_burst_bytes * byte_time_us) +
                               static_cast<double>(size) * byte_time_us;
  if (empty_time_us > now_us) return false;
  policer_empty_time_us_ = empty_time_us;
  return true;
}

std::optional<TimePoint> Path::transmit(size_t size, TimePoint now) {
  for (; !queue_.empty() && queue_.front().departure_time <= now; queue_.pop_front())
    queued_bytes_ -= queue_.front().size;
  if (size > options.mtu || static_cast<double>(queued_bytes_ + size) > queue_capacity_) return std::nullopt;
  const TimePoint departure_time = get_departure_time(size, now);
  queue_.push_back({departure_time, size});
  queued_bytes_ += size;
  if (draw_loss() || is_in_outage(options, departure_time) || !pass_policer(size, departure_time)) return std::nullopt;

  Duration delay = options.delay;
  if (!options.delay_trace.empty()) {
    const auto index = static_cast<size_t>(departure_time.time_since_epoch() / 10ms) % options.delay_trace.size();
    delay = std::chrono::milliseconds(options.delay_trace[index]);
  }
  delay += std::chrono::duration_cast<Duration>(options.jitter * draw_uniform());
  last_arrival_time_ = std::max(last_arrival_time_, departure_time + delay);
  return last_arrival_time_ + (100 * draw_uniform() < options.reorder_percent ? options.reorder_delay : 0ms);
}

double Path::get_rate_mbps(TimePoint time) const {
  const auto second = static_cast<uint64_t>(time.time_since_epoch() / 1s);
  const double draw = static_cast<double>(mix_bits(seed_ + second) >> 11) * 0x1p-53;
  return options.rate_mbps * (1 + options.rate_variation_percent / 100 * (2 * draw - 1));
}

void Path::reset_queue(TimePoint now) {
  queue_.clear();
  queued_bytes_ = 0;
  idle_time_us_ = to_microseconds(now);
  last_arrival_time_ = now;
}

TimePoint Path::get_departure_time(size_t size, TimePoint now) {
  double start_us = std::max(idle_time_us_, to_microseconds(std::max(now, stall_end_time)));
  const Duration start(static_cast<int64_t>(start_us));
  if (options.stall_period > Duration::zero()) {
    const Duration remaining = options.stall_period - start % options.stall_period;
    if (remaining <= options.stall_duration) start_us += static_cast<double>(remaining.count());
  }
  if (options.capacity_trace.empty()) {
    idle_time_us_ = start_us + 8 * static_cast<double>(size) / get_rate_mbps(TimePoint(start));
  } else {
    idle_time_us_ = get_traced_departure(size, start_us);
  }
  return TimePoint(Duration(static_cast<int64_t>(idle_time_us_)));
}

double Path::get_traced_departure(size_t size, double start_us) {
  const std::vector<int64_t>& trace = options.capacity_trace;
  const auto get_opportunity_time = [&] {
    const auto lap_count = static_cast<int64_t>(trace_index_ / trace.size());
    return 1000 * static_cast<double>(lap_count * trace.back() + trace[trace_index_ % trace.size()]);
  };
  for (; get_opportunity_time() < start_us; ++trace_index_) trace_credit_ = trace_opportunity_size;
  for (; trace_credit_ < size; ++trace_index_) trace_credit_ += trace_opportunity_size;
  trace_credit_ -= size;
  return get_opportunity_time();
}

bool Path::draw_loss() {
  const double fraction = options.loss_percent / 100;
  const double burst = options.loss_burst_packets;
  if (burst <= 1 || fraction >= 1) return draw_uniform() < fraction;
  is_dropping_ = draw_uniform() < (is_dropping_ ? 1 - 1 / burst : fraction / (burst * (1 - fraction)));
  return is_dropping_;
}

}  // namespace stackbond::lab
