#pragma once

#include <map>
#include <string>

#include "monitoring/metric_list.h"
#include "wire/management.pb.h"

namespace stackbond {

// The sums of a gateway's pages, by shard.
using ShardTotals = std::map<uint32_t, management::BundleScan>;

// Returns the Prometheus text format of a server's or a gateway's response, and of the calling process's resource use.
// A label value is a shard, its tenure or a name from the source code, so the number of series does not grow with the
// subscribers.
// `maxima` carries the counters from one call to the next.
std::string format_metrics(const management::Response& response, const ShardTotals& totals, bool is_reload_successful,
                           CounterMaxima& maxima);

}  // namespace stackbond
