#include "multilink/policer_detector.h"

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace stackbond {
namespace {

constexpr double min_excess_loss_fraction = 0.02;
constexpr double heavy_loss_fraction = 0.1;
// A policer drops in nearly every interval. Two or three bursts of random losses in one second are common.
constexpr int min_loss_interval_count = 4;
constexpr double min_lost_bytes = 8 * max_packet_size;
constexpr Duration min_series_duration = 100ms;
constexpr Duration max_series_duration = 1s;
// The margin lets the policer's bucket fill again.
constexpr double limit_share = 0.98;
// Each end of a limit costs a series of losses if the policer is still there, so a confirmed limit lasts longer.
constexpr Duration min_limit_duration = 2 * max_series_duration;
constexpr Duration max_limit_duration = 32s;
constexpr double random_loss_memory_count = 512;

}  // namespace

void PolicerDetector::add_interval(const Interval& interval, double min_rate, TimePoint now) {
  if (interval.send_time < limit_start_time_) return;
  const double loss_fraction = interval.lost_bytes / (interval.delivered_bytes + interval.lost_bytes);
  // A short outage loses nearly all of one interval, and a policer on a fast line does so in the next one too.
  const bool was_blocked = std::exchange(is_blocked_, loss_fraction > 1 - 2 * heavy_loss_fraction);
  if (is_blocked_ && !was_blocked && series_.lost_bytes < min_lost_bytes) series_ = {};
  random_loss_fraction_ +=
      (std::min(loss_fraction, 2 * random_loss_fraction_) - random_loss_fraction_) / random_loss_memory_count;
  const Duration duration = interval.arrival_time - series_.start_time;
  if (duration > max_series_duration) {
    if (interval.lost_bytes > 0) series_ = {.start_time = interval.arrival_time};
    return;
  }
  series_.delivered_bytes += static_cast<float>(interval.delivered_bytes);
  series_.lost_bytes += static_cast<float>(interval.lost_bytes);
  if (interval.lost_bytes == 0) return;
  const double rate =
      std::max<double>(series_.rate, series_.delivered_bytes / to_seconds(std::max(duration, min_series_duration / 5)));
  if (duration >= min_series_duration / 2) series_.rate = static_cast<float>(rate);
  // The scheduler moves the load off a channel after such a loss, so no longer series would follow.
  const bool is_heavy = series_.lost_bytes >= 3 * min_lost_bytes && rate >= min_rate / 4 &&
                        duration >= min_series_duration / 5 &&
                        series_.lost_bytes > 2 * heavy_loss_fraction * series_.delivered_bytes;
  const bool is_long = ++series_.loss_interval_count >= min_loss_interval_count &&
                       series_.lost_bytes >= min_lost_bytes && duration >= min_series_duration;
  if (!is_heavy && !is_long) return;

  const Series series = std::exchange(series_, {.start_time = interval.arrival_time});
  const double series_loss_fraction = series.lost_bytes / (series.delivered_bytes + series.lost_bytes);
  if (series_loss_fraction <= 2 * random_loss_fraction_ + min_excess_loss_fraction) return;
  // A loss that the limit has merely reduced calls for a lower limit. So does the first one that it has not, because
  // the measured rate may have included the policer's bucket.
  if (now < limit_end_time_ && series_loss_fraction > unlimited_loss_fraction_ / 2 &&
      std::exchange(has_retried_, true)) {
    random_loss_fraction_ = series_loss_fraction;
    limit_end_time_ = distant_past;
    return;
  }
  if (rate < min_rate && series_loss_fraction < heavy_loss_fraction) return;
  series_ = {};
  unlimited_loss_fraction_ = static_cast<float>(series_loss_fraction);
  const bool is_confirmed = now < limit_end_time_ + release_duration;
  const Duration previous_duration = is_confirmed ? limit_end_time_ - limit_start_time_ : 0ms;
  // The previous limit has lasted without losses.
  rate_limit_ = std::max(limit_share * rate, is_confirmed && now >= limit_end_time_ ? rate_limit_ : 0);
  limit_start_time_ = now;
  limit_end_time_ = now + std::clamp(4 * previous_duration, min_limit_duration, max_limit_duration);
}

}  // namespace stackbond
