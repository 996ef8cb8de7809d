#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

// Adds set, show, list, remove and status.
void add_profile_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
