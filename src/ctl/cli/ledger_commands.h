#pragma once

#include "ctl/cli/setup_commands.h"

namespace stackbond::ctl {

// Lets the members in the state waiting_for_peers vote. Throws std::runtime_error if there is none.
Report run_ledger_force_start(const GroupAccess& access);

}  // namespace stackbond::ctl
