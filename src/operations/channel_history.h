#pragma once

#include "base/ids.h"
#include "monitoring/prometheus_client.h"
#include "operations/report.h"

namespace stackbond::ctl {

// Returns at most `max_count` times that cover `from` to `to`. Each of the two is "now", an RFC 3339 time, or an age
// such as "90m", "12h" or "7d". Throws std::invalid_argument.
TimeGrid make_time_grid(const std::string& from, const std::string& to, int max_count, absl::Time now);

// Returns "step_s", "times" in Unix seconds, and "channels". Each channel has its "index" and the arrays "up_percent",
// "rate_mbps", "down_mbps", "up_mbps", "rtt_ms" and "loss_percent". An element is the mean over the step that ends at
// its time, or null. Throws std::runtime_error.
Json read_channel_history(const PrometheusClient& prometheus, BundleId bundle_id, const TimeGrid& grid);

// Plots the result of read_channel_history() with one character per step. `channels` supplies the interface names.
std::string format_channel_history(const Json& history, const Json& channels);

}  // namespace stackbond::ctl
