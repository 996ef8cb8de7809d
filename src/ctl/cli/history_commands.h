#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

// Adds `address history` to `address_group`, and the subcommands of `history` to `history_group`.
void add_history_commands(CLI::App& address_group, CLI::App& history_group, const CommandHost& host);

}  // namespace stackbond::ctl
