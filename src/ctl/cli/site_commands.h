#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

// Adds speed-test, and show sites, channels and events.
void add_site_commands(CLI::App& app, CLI::App& show, const CommandHost& host);

}  // namespace stackbond::ctl
