#pragma once

#include <optional>
#include <string>

#include "ctl/cli/maintenance_commands.h"

namespace stackbond::ctl {

// These return nothing if no gateway has that name.
std::optional<Report> drain_gateway(Context& context, const std::string& name, DrainOptions options);
std::optional<Report> undrain_gateway(Context& context, const std::string& name);

// Throws std::runtime_error if no gateway has `name`, or if that gateway answers a query.
Report run_gateway_remove(Context& context, const std::string& name);

}  // namespace stackbond::ctl
