#pragma once

// The `show` commands. A server or gateway that does not answer gives a warning and null values, not a failure.

#include <string>

#include "ctl/cli/context.h"
#include "ctl/cli/report.h"

namespace stackbond::ctl {

Report run_show_status(Context& context);
Report run_show_servers(Context& context);
Report run_show_gateways(Context& context);
Report run_show_bundles(Context& context);
Report run_show_bundle(Context& context, const std::string& name);

}  // namespace stackbond::ctl
