#pragma once

#include <chrono>

namespace stackbond {

using std::chrono_literals::operator""us;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""ms;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""s;   // NOLINT(misc-unused-using-decls)

using Duration = std::chrono::microseconds;
// Monotonic time with an arbitrary origin. Protocol logic receives it as an argument and never reads a clock.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint no_deadline = TimePoint::max();
// Precedes every clock reading. Subtracting it from a clock reading does not overflow.
inline constexpr TimePoint distant_past{-std::chrono::hours(24 * 365)};

inline TimePoint read_monotonic_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

inline double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace stackbond
