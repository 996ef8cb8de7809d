#include "monitoring/metric_list.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace stackbond {

prometheus::ClientMetric& MetricList::add_metric(const std::string& name, const std::string& help,
                                                 prometheus::MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {name, help, type});
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

void MetricList::prevent_counter_decrease(CounterMaxima& maxima) {
  for (prometheus::MetricFamily& family : families_) {
    if (family.type != prometheus::MetricType::Counter) continue;
    for (prometheus::ClientMetric& metric : family.metric) {
      std::vector key{family.name};
      for (const auto& label : metric.label) key.push_back(label.value);
      double& maximum = maxima[key];
      metric.counter.value = maximum = std::max(maximum, metric.counter.value);
    }
  }
}

std::string MetricList::format_text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace stackbond
