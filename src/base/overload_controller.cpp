#include "base/overload_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stackbond {
namespace {

constexpr Duration target_delay = 16ms;
// The share changes at most this often.
constexpr Duration control_interval = 20ms;
// The backlog from before a cut slows the thread for about this long, so a sample would understate its capacity.
constexpr Duration min_cut_interval = 400ms;
// The share falls by the factor e for this much more delay, and rises by it for this much idle time.
constexpr Duration response_time = 150ms;
// A lasting difference from `target_delay` changes the share by as much again within this time.
constexpr Duration integration_time = 2 * response_time;
// A delay below the target counts this many times. Below its capacity a thread has smaller batches and no idle time,
// and its delay is still one iteration.
constexpr int rise_gain = 6;
// The response to idle time grows with the number of such periods of lasting idleness.
constexpr Duration release_time = 250ms;
constexpr Duration max_response_delay = 300ms;
// A longer upstream delay lowers the downstream share too. It would soon exceed the sites' timeouts.
constexpr Duration max_own_upstream_delay = 64ms;
constexpr Duration rate_mean_time = 100ms;
// A thread with a smaller share of idle time counts as saturated.
constexpr double max_idle_share = 0.1;

// A cut needs a delay that rises in every iteration of a sample, as fast as at 1.5 times the capacity, or over several
// periods. Short stalls of a shared CPU do neither, because the iterations between them are fast.
constexpr Duration trend_period = 100ms;
constexpr int min_rising_period_count = 2;
// An iteration of this length and this multiple of the previous one is a stall. It is no evidence of overload, unless
// the backlog is older than one stall explains.
constexpr int stall_factor = 5;
constexpr Duration min_stall_duration = 60ms;
constexpr Duration max_stall_backlog_delay = 500ms;
// A smaller sample says little about the bundles' rates.
constexpr int min_sample_update_count = 3;
constexpr size_t min_sample_packet_count = 256;
constexpr Duration min_sample_duration = 20ms;
constexpr double max_offered_multiple = 8;
// A cut aims at this share of the sample's rate.
constexpr double cut_utilization = 0.95;

constexpr double min_packet_rate = 8;
// No bundle may exceed this rate anyway.
constexpr double max_packet_rate = 250'000;
// Neither direction may starve. The owners add the acknowledgements of a download to its upstream share.
constexpr double min_direction_ratio = 1.0 / 8;
// A bundle's downstream share takes at most this many times the CPU time of its upstream share.
constexpr double max_direction_time_ratio = 2;

// Calls pass the upstream backlog, so it may be this much longer than the other queues.
constexpr int backlog_delay_divisor = 2;
// Calls and light bundles pass a downstream queue in which the bundles take turns.
constexpr int turn_queue_delay_divisor = 3;

// Returns how long `count` packets take at `packet_rate`, weighted like the delay of another queue.
Duration get_backlog_delay(size_t count, double packet_rate) {
  const double seconds = static_cast<double>(count) / std::max(packet_rate, 1.0) / backlog_delay_divisor;
  return std::chrono::duration_cast<Duration>(std::min(seconds, to_seconds(max_response_delay)) * 1s);
}

Duration get_longer_delay(OverloadController::QueueDelays delays) { return std::max(delays.down, delays.up); }

double get_admitted_rate(double offered_rate, double share) {
  return std::min(offered_rate, share * get_admitted_share_fraction(offered_rate, share));
}

double compute_delay_factor(Duration delay) {
  return std::exp(-to_seconds(std::min(delay, max_response_delay) - target_delay) / to_seconds(response_time));
}

// Returns the packet count of each bundle in `sample`, which it sorts.
std::vector<double> count_bundle_packets(std::vector<BundleId>& sample) {
  std::ranges::sort(sample);
  std::vector<double> counts;
  for (size_t index = 0; index < sample.size(); ++index) {
    if (index == 0 || sample[index] != sample[index - 1]) counts.push_back(0);
    ++counts.back();
  }
  return counts;
}

}  // namespace

bool OverloadController::is_saturated(TimePoint now) const {
  return now >= update_time_ && to_seconds(busy_time_) >= (1 - max_idle_share) * to_seconds(now - update_time_);
}

void OverloadController::update_share(QueueDelays delays, TimePoint now) {
  interval_start_time_ = std::min(interval_start_time_, now);
  const Duration elapsed = now - std::min(std::exchange(update_time_, now), now);
  const Duration idle_time = std::max(elapsed - std::exchange(busy_time_, {}), Duration::zero());
  if (!options_.is_downstream_fifo) delays.down /= turn_queue_delay_divisor;
  // A packet may have arrived at the end of the idle time.
  for (Duration* const delay : {&delays.down, &delays.up}) *delay = std::max(*delay - idle_time, Duration::zero());
  interval_idle_time_ += idle_time;
  const Duration up_delay = delays.up + get_backlog_delay(delays.up_backlog_count, up_.packet_rate);
  down_.delay_integral += to_seconds(delays.down) * to_seconds(elapsed);
  up_.delay_integral += to_seconds(up_delay) * to_seconds(elapsed);
  update_sample(delays, up_delay, idle_time, elapsed, now);
  if (now - interval_start_time_ >= control_interval) finish_interval(now);
}

void OverloadController::update_sample(QueueDelays delays, Duration up_delay, Duration idle_time, Duration elapsed,
                                       TimePoint now) {
  const Duration delay = std::max(delays.down, up_delay);
  const bool is_long = elapsed >= stall_factor * std::exchange(iteration_duration_, elapsed);
  if (is_long && elapsed >= min_sample_duration) stall_backlog_end_time_ = now + elapsed / 2;
  const bool is_stall = is_long && elapsed >= min_stall_duration && get_longer_delay(delays) < max_stall_backlog_delay;
  if (delay < target_delay / 2 || is_stall || to_seconds(idle_time) > max_idle_share * to_seconds(elapsed) ||
      now < cut_time_ + min_cut_interval) {
    trend_ = {};
    return restart_sample(delays, no_deadline);
  }
  update_trend(get_longer_delay(delays), delay, now);
  if (sample_start_time_ == no_deadline) return restart_sample(delays, now);
  const Duration duration = now - sample_start_time_;
  // The size of a queue with turns is reported in steps, so a short sample would make a further cut far too deep.
  const Duration min_duration = is_limiting() && !options_.is_downstream_fifo ? trend_period : min_sample_duration;
  // Long iterations that follow each other are evidence enough, and each one adds much to the backlog.
  const int min_update_count = min_sample_update_count - (has_steep_backlog(delays.up_backlog_count, now) ? 1 : 0);
  if ((++sample_update_count_ < min_update_count && elapsed < min_stall_duration) || duration < min_duration ||
      down_.sample.size() + up_.sample.size() < min_sample_packet_count) {
    return;
  }
  const Duration growth = get_longer_delay(delays) - std::max(down_.sample_start_delay, up_.sample_start_delay);
  const bool is_steep = trend_.rising_update_count >= sample_update_count_ && growth >= duration / 3;
  const bool is_shrinking =
      delays.up_backlog_count == sample_start_backlog_count_
          ? delays.backlog_size < sample_start_backlog_size_
          : delays.up_backlog_count < sample_start_backlog_count_ && delays.backlog_size <= sample_start_backlog_size_;
  const bool is_rising = is_steep || trend_.rising_period_count >= min_rising_period_count;
  if (!has_steep_backlog(delays.up_backlog_count, now) && (delay < 2 * target_delay || is_shrinking || !is_rising))
    return restart_sample(delays, now);
  const double rate = std::max(estimate_fair_rate(delays, now), min_packet_rate);
  // The feedback corrects a smaller error, and the lowest of many estimates would be too low.
  if (is_limiting() && rate > base_rate_ / 2) return restart_sample(delays, now);
  if (!is_limiting()) limit_start_time_ = now;
  base_rate_ = rate;
  cut_time_ = saturation_time_ = now;
  restart_sample(delays, no_deadline);
  publish_share(delays.down, up_delay);
}

bool OverloadController::has_steep_backlog(size_t backlog_count, TimePoint now) const {
  const size_t handled_count = up_.sample.size();
  return sample_start_time_ >= stall_backlog_end_time_ &&
         backlog_count > sample_start_backlog_count_ + handled_count / 3 &&
         get_backlog_delay(backlog_count, static_cast<double>(handled_count) / to_seconds(now - sample_start_time_)) >=
             2 * target_delay;
}

void OverloadController::update_trend(Duration head_delay, Duration delay, TimePoint now) {
  trend_.rising_update_count =
      head_delay >= std::exchange(trend_.delay, head_delay) ? trend_.rising_update_count + 1 : 0;
  if (now < std::max(trend_.period_end_time, stall_backlog_end_time_)) return;
  const bool is_rising = delay >= std::exchange(trend_.period_start_delay, delay);
  trend_.rising_period_count = is_rising ? trend_.rising_period_count + 1 : 0;
  trend_.period_end_time = now + trend_period;
}

void OverloadController::restart_sample(QueueDelays delays, TimePoint start_time) {
  sample_start_time_ = start_time;
  sample_start_backlog_size_ = delays.backlog_size;
  sample_start_backlog_count_ = delays.up_backlog_count;
  sample_update_count_ = 0;
  down_.sample.clear();
  down_.sample_start_delay = delays.down;
  up_.sample.clear();
  up_.sample_start_delay = delays.up;
}

double OverloadController::estimate_fair_rate(QueueDelays delays, TimePoint now) {
  const double seconds = to_seconds(now - sample_start_time_);
  // The packets that leave a FIFO queue whose delay grows have arrived within a shorter time.
  const auto get_arrival_seconds = [&](const Direction& direction, Duration delay) {
    return std::clamp(seconds - to_seconds(delay - direction.sample_start_delay), seconds / max_offered_multiple,
                      seconds);
  };
  // A queue with turns grows by the packets beyond the sample. The socket behind it is as late as the upstream ones.
  const Duration down_growth = turn_queue_delay_divisor * std::max(delays.down - down_.sample_start_delay, Duration());
  const double down_seconds = options_.is_downstream_fifo ? get_arrival_seconds(down_, delays.down)
                                                          : std::min(seconds / (1 + to_seconds(down_growth) / seconds),
                                                                     get_arrival_seconds(up_, delays.up));
  // More packets have arrived than the sample has if the backlog has grown.
  const double growth_ratio = static_cast<double>(std::max(delays.up_backlog_count, sample_start_backlog_count_) -
                                                  sample_start_backlog_count_) /
                              static_cast<double>(up_.sample.size() + 1);
  const double up_seconds = std::min(get_arrival_seconds(up_, delays.up), seconds / (1 + growth_ratio));
  const std::vector<double> down_counts = count_bundle_packets(down_.sample);
  const std::vector<double> up_counts = count_bundle_packets(up_.sample);
  const double capacity =
      (static_cast<double>(down_.sample.size()) + options_.upstream_cost * static_cast<double>(up_.sample.size())) /
      seconds;
  const double ratio = get_direction_ratio();
  double low_rate = min_packet_rate;
  double high_rate = max_packet_rate;
  while (high_rate > 1.02 * low_rate) {
    const double rate = std::sqrt(low_rate * high_rate);
    double load = 0;
    for (const double count : down_counts) load += get_admitted_rate(count / down_seconds, rate);
    for (const double count : up_counts) load += options_.upstream_cost * std::min(count / up_seconds, rate / ratio);
    (load > cut_utilization * capacity ? high_rate : low_rate) = rate;
  }
  return low_rate;
}

void OverloadController::finish_interval(TimePoint now) {
  const double seconds = to_seconds(now - std::exchange(interval_start_time_, now));
  const double weight = std::min(seconds / to_seconds(rate_mean_time), 1.0);
  for (Direction* const direction : {&down_, &up_}) {
    const auto update_mean = [&](double& rate, size_t& count) {
      rate += (static_cast<double>(std::exchange(count, 0)) / seconds - rate) * weight;
    };
    update_mean(direction->packet_rate, direction->packet_count);
    update_mean(direction->cost_rate, direction->cost);
  }
  const double idle_seconds = to_seconds(std::exchange(interval_idle_time_, {}));
  const auto take_mean_delay = [&](Direction& direction) {
    return std::chrono::duration_cast<Duration>(std::exchange(direction.delay_integral, 0) / seconds * 1s);
  };
  const Duration down_delay = take_mean_delay(down_);
  const Duration up_delay = take_mean_delay(up_);
  if (!is_limiting() || now == cut_time_) return;
  if (idle_seconds < max_idle_share * seconds) saturation_time_ = now;
  const double idle_gain = std::max(1.0, to_seconds(now - saturation_time_) / to_seconds(release_time));
  // The backlog that has caused a cut must not lower the share for the time after it.
  const Duration margin = target_delay - std::max(down_delay, up_delay);
  const double error =
      to_seconds(std::clamp(margin > 0ms ? rise_gain * margin : margin, -target_delay, 2 * target_delay));
  base_rate_ *=
      std::exp((idle_gain * idle_seconds + error * seconds / to_seconds(integration_time)) / to_seconds(response_time));
  base_rate_ = base_rate_ < max_packet_rate ? std::max(base_rate_, min_packet_rate) : 0;
  publish_share(down_delay, up_delay);
}

// Each direction gets packets in proportion to what they carry per CPU time. Equal shares would trade a download's
// packets for another site's small and costly ones, and the goodput would fall.
double OverloadController::get_direction_ratio() const {
  if (down_.packet_rate < 1 || up_.packet_rate < 1) return 1;
  const double ratio =
      options_.upstream_cost * (down_.cost_rate / down_.packet_rate) / (up_.cost_rate / up_.packet_rate);
  return std::clamp(ratio, min_direction_ratio, max_direction_time_ratio * options_.upstream_cost);
}

// A direction pays for its own backlog. A lower downstream share loses packets, and the sites hold the upstream ones.
void OverloadController::publish_share(Duration down_delay, Duration up_delay) {
  const auto get_rate = [this](double ratio, Duration delay) {
    return static_cast<uint32_t>(std::max(base_rate_ / ratio * compute_delay_factor(delay), min_packet_rate));
  };
  share_ = base_rate_ == 0 ? FairShare()
                           : FairShare{get_rate(1, std::max(down_delay, up_delay - max_own_upstream_delay)),
                                       get_rate(get_direction_ratio(), std::max(down_delay, up_delay))};
}

}  // namespace stackbond
