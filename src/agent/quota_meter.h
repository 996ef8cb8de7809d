#pragma once

// Counts an interface's bytes against its data cap, without I/O. See journal/data_caps.md.

#include <chrono>

#include "agent/site_config.h"

namespace stackbond {

using WallSeconds = std::chrono::sys_seconds;

// The kernel's count of an interface's bytes in both directions.
struct InterfaceCounter {
  // Changes whenever the count starts again at 0, as after a reboot or with a replugged modem. It is never 0.
  uint64_t series_id = 0;
  uint64_t bytes = 0;

  friend bool operator==(const InterfaceCounter&, const InterfaceCounter&) = default;
};

// What an agent must remember of one interface through a reboot.
struct QuotaRecord {
  // Leaves room for arithmetic.
  static constexpr uint64_t max_used_bytes = uint64_t{1} << 62;

  // In the period that contains `time`, up to `counter`.
  uint64_t used_bytes = 0;
  WallSeconds time;
  // Its series_id is 0 before the first reading.
  InterfaceCounter counter;

  friend bool operator==(const QuotaRecord&, const QuotaRecord&) = default;
};

struct QuotaPeriod {
  std::chrono::sys_days start;
  std::chrono::sys_days end;
};

QuotaPeriod find_quota_period(unsigned reset_day, WallSeconds time);

class QuotaMeter {
 public:
  explicit QuotaMeter(const QuotaRecord& record = {}) : record_(record), durable_record_(record) {}

  // `counter` is nothing while the interface does not exist. A clock that is behind the record's time is taken for
  // wrong, as after a reboot without a battery, unless it `is_clock_trusted`.
  void update_count(const QuotaConfig& config, std::optional<InterfaceCounter> counter, WallSeconds time,
                    bool is_clock_trusted);
  // Raises the count to `saved_count`, if that is of the current period.
  void merge_count(const QuotaConfig& config, const QuotaCount& saved_count);
  // Call it after the two functions above.
  void update_state(const QuotaConfig& config);

  [[nodiscard]] QuotaState get_state() const { return state_; }
  [[nodiscard]] QuotaCount make_count(const UplinkConfig& uplink) const;
  // Returns the bytes per second at which transfers would use their part of the quota until the period ends.
  [[nodiscard]] double compute_paced_rate(const QuotaConfig& config) const;
  [[nodiscard]] const QuotaRecord& get_record() const { return record_; }
  // Changes only when a power cut would otherwise lose more than a small part of the count.
  [[nodiscard]] const QuotaRecord& get_durable_record() const { return durable_record_; }

 private:
  QuotaRecord record_;
  QuotaRecord durable_record_;
  QuotaState state_ = QuotaState::available;
};

}  // namespace stackbond
