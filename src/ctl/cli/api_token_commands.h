#pragma once

#include "ctl/cli/inspection_commands.h"

namespace stackbond::ctl {

void add_api_token_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
