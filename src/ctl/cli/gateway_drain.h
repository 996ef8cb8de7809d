#pragma once

#include <optional>
#include <string>

#include "ctl/cli/maintenance_commands.h"

namespace stackbond::ctl {

// These return nothing if no gateway has that name.
std::optional<Report> drain_gateway(Context& context, const std::string& name, DrainOptions options);
std::optional<Report> undrain_gateway(Context& context, const std::string& name);

// Waits until other gateways serve its shards. With `is_stopped` they need no proof from the routers, and `name` may be
// the id of a gateway that is removed already. Throws std::runtime_error if no gateway has `name`, if that gateway
// answers a query, or if the proof fails.
Report run_gateway_remove(Context& context, const std::string& name, bool is_stopped);

}  // namespace stackbond::ctl
