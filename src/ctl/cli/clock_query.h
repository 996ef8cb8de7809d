#pragma once

#include "ctl/cli/context.h"
#include "ctl/group_clock.h"

namespace stackbond::ctl {

// Compares the local clock with those of the servers that answer.
GroupClock query_group_clock(Context& context);

}  // namespace stackbond::ctl
