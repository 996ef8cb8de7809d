#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

// Adds `show` and `set` to `group`.
void add_outage_policy_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
