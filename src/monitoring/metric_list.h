#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <vector>

namespace stackbond {

inline constexpr const char* metrics_content_type = "text/plain; version=0.0.4; charset=utf-8";

// The highest value that each counter of a process has had in a scrape, by name and label values.
using CounterMaxima = std::map<std::vector<std::string>, double>;

// The series of one scrape.
class MetricList {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_gauge(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    add_metric(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = static_cast<double>(value);
  }

  void add_counter(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    add_metric(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
        static_cast<double>(value);
  }

  prometheus::ClientMetric& add_metric(const std::string& name, const std::string& help, prometheus::MetricType type,
                                       Labels labels = {});

  // Raises each counter to its earlier maximum, and updates `maxima`. A total can be corrected downward, as when a site
  // confirms packets that were in doubt. Prometheus would take that for a restart, and count the whole total again.
  void prevent_counter_decrease(CounterMaxima& maxima);

  // Returns the Prometheus text format.
  [[nodiscard]] std::string format_text() const;

 private:
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace stackbond
