#include "agent/quota_meter.h"

#include <algorithm>

namespace stackbond {
namespace {

// Transfers may be this far ahead of an even use of the quota.
constexpr std::chrono::seconds quota_advance = std::chrono::days(1);
// A paced channel becomes available when it is behind by the share of this time.
constexpr std::chrono::seconds pacing_hysteresis = std::chrono::hours(1);
// A power cut loses at most one in so many counted bytes. A period of 50 GB then takes 2,000 writes to the flash.
constexpr uint64_t durable_count_divisor = 200;
constexpr uint64_t min_durable_step = 64 << 10;

std::chrono::sys_days get_reset_date(std::chrono::year_month month, unsigned reset_day) {
  return month / std::min(std::chrono::day(reset_day), (month / std::chrono::last).day());
}

uint32_t to_day_number(std::chrono::sys_days date) { return static_cast<uint32_t>(date.time_since_epoch().count()); }

uint64_t get_transfer_bytes(const QuotaConfig& config) { return config.quota_bytes - config.reserve_bytes; }

}  // namespace

QuotaPeriod find_quota_period(unsigned reset_day, WallSeconds time) {
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  std::chrono::year_month month = date.year() / date.month();
  if (time < get_reset_date(month, reset_day)) month -= std::chrono::months(1);
  return {get_reset_date(month, reset_day), get_reset_date(month + std::chrono::months(1), reset_day)};
}

void QuotaMeter::update_count(const QuotaConfig& config, std::optional<InterfaceCounter> counter, WallSeconds time,
                              bool is_clock_trusted) {
  if (!is_clock_trusted) time = std::max(time, record_.time);
  if (find_quota_period(config.reset_day, time).start > record_.time) record_.used_bytes = 0;
  record_.time = time;
  if (!counter) return;
  const InterfaceCounter previous = std::exchange(record_.counter, *counter);
  // The bytes before the first reading may be of any period.
  if (previous.series_id == 0) return;
  const bool is_continued = counter->series_id == previous.series_id && counter->bytes >= previous.bytes;
  const uint64_t new_bytes = counter->bytes - (is_continued ? previous.bytes : 0);
  record_.used_bytes += std::min(new_bytes, QuotaRecord::max_used_bytes - record_.used_bytes);
}

void QuotaMeter::merge_count(const QuotaConfig& config, const QuotaCount& saved_count) {
  if (saved_count.period_start_day == to_day_number(find_quota_period(config.reset_day, record_.time).start))
    record_.used_bytes = std::clamp(saved_count.used_bytes, record_.used_bytes, QuotaRecord::max_used_bytes);
}

void QuotaMeter::update_state(const QuotaConfig& config) {
  const auto [start, end] = find_quota_period(config.reset_day, record_.time);
  const std::chrono::seconds advance = quota_advance - (state_ == QuotaState::available ? 0s : pacing_hysteresis);
  const double fraction = to_seconds(record_.time - start + advance) / to_seconds(end - start);
  const uint64_t used_bytes = record_.used_bytes;
  if (used_bytes >= get_transfer_bytes(config)) {
    state_ = used_bytes >= config.quota_bytes ? QuotaState::used_up : QuotaState::reserve;
  } else {
    const bool is_ahead = static_cast<double>(used_bytes) > fraction * static_cast<double>(get_transfer_bytes(config));
    state_ = is_ahead ? QuotaState::paced : QuotaState::available;
  }
  const uint64_t step = std::max(min_durable_step, used_bytes / durable_count_divisor);
  if (used_bytes >= durable_record_.used_bytes + step || durable_record_.time < start || durable_record_.time >= end ||
      durable_record_.counter.series_id != record_.counter.series_id) {
    durable_record_ = record_;
  }
}

QuotaCount QuotaMeter::make_count(const UplinkConfig& uplink) const {
  return {uplink.interface, to_day_number(find_quota_period(uplink.quota.reset_day, record_.time).start),
          record_.used_bytes, uplink.quota.quota_bytes};
}

double QuotaMeter::compute_paced_rate(const QuotaConfig& config) const {
  const uint64_t remaining_bytes =
      get_transfer_bytes(config) - std::min(record_.used_bytes, get_transfer_bytes(config));
  return static_cast<double>(remaining_bytes) /
         to_seconds(find_quota_period(config.reset_day, record_.time).end - record_.time);
}

}  // namespace stackbond
