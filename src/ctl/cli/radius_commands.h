#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

void add_radius_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
