#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace stackbond {

// The times `end - (count - 1) * step` to `end`, in whole seconds.
struct TimeGrid {
  absl::Time end;
  absl::Duration step;
  int count = 0;

  [[nodiscard]] absl::Time get_time(int index) const { return end - (count - 1 - index) * step; }
};

// One value for each time of a TimeGrid, or nothing where the store has no number.
using TimeSeries = std::vector<std::optional<double>>;

// Reads from the HTTP API of Prometheus or of a compatible store. Thread-safe.
class PrometheusClient {
 public:
  // Throws std::invalid_argument unless `url` is http://HOST[:PORT][/PATH] or the same with https.
  explicit PrometheusClient(const std::string& url);

  // Returns the series of `expression` by the value of their label `label_name`. Throws std::runtime_error.
  [[nodiscard]] std::map<std::string, TimeSeries> query_range(const std::string& expression, const TimeGrid& grid,
                                                              const std::string& label_name) const;

 private:
  std::string origin_;
  std::string path_;
};

}  // namespace stackbond
