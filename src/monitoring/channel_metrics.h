#pragma once

#include <string>

#include "monitoring/management_client.h"
#include "monitoring/metric_list.h"

namespace stackbond {

// The scrape interval of the job stackbond-channels in packaging/monitoring/prometheus.yml.
inline constexpr Duration channel_scrape_interval = 60s;

// Returns the Prometheus text format of every channel of the bundles that the server at `connection` owns.
std::string scrape_channel_metrics(ManagementConnection& connection);

// Adds the series of `bundle`'s channels. The counters restart with each term.
void add_channel_metrics(const management::OwnedBundle& bundle, MetricList& metrics);

}  // namespace stackbond
