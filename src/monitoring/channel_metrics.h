#pragma once

#include <map>
#include <string>

#include "monitoring/management_client.h"
#include "monitoring/metric_list.h"

namespace stackbond {

// The scrape interval of the job stackbond-channels in packaging/monitoring/prometheus.yml.
inline constexpr Duration channel_scrape_interval = 60s;

// Exports the channels of one server's bundles. Their counters restart with each term, and the exported ones continue.
class ChannelMetrics {
 public:
  // Returns the Prometheus text format of every channel of the bundles that the server at `connection` owns.
  std::string scrape_server(ManagementConnection& connection, TimePoint now);
  // Adds the series of `bundle`'s channels.
  void add_series(const management::OwnedBundle& bundle, MetricList& metrics, TimePoint now);

 private:
  struct Counter {
    // Returns the new total. A `value` below the previous one has restarted at 0.
    uint64_t add_sample(uint64_t value);

    uint64_t previous_value = 0;
    uint64_t total = 0;
  };

  struct ChannelCounters {
    Counter down_bytes;
    Counter up_bytes;
    Counter down_datagrams;
    Counter lost_datagrams;
    TimePoint scrape_time;
    int64_t term_start_time_us = 0;
  };

  // By bundle and channel index.
  std::map<std::pair<uint32_t, uint32_t>, ChannelCounters> counters_;
};

}  // namespace stackbond
