#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

void add_pool_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
