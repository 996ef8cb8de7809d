#pragma once

// The commands that inspect a group. A server or gateway that does not answer gives a warning and null values, not a
// failure.

#include <string>

#include "operations/channel_history.h"
#include "operations/group_view.h"

namespace stackbond::ctl {

Report run_show_status(Context& context);
Report run_show_servers(Context& context);
Report run_show_gateways(Context& context);
Report run_show_bundles(Context& context, const SubscriberPage& page);
// With `history_grid`, it adds the history of the channels.
Report run_show_bundle(Context& context, const std::string& name, const std::optional<TimeGrid>& history_grid);
// Lists at most `max_count` bundles.
Report run_show_loss(Context& context, size_t max_count);

struct TopOptions {
  Duration interval{};
  size_t max_count = 0;
  // A key of the rows of describe_activity().
  std::string sort_key;
  // Redraws the terminal until the process is interrupted.
  bool is_continuous = false;
};

Report run_top(Context& context, const TopOptions& options);

// Formats the result of describe_direction(), or null.
std::string format_direction(const Json& counters);

}  // namespace stackbond::ctl
