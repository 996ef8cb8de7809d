#pragma once

// The commands that accompany a change of the group key (docs/operations.md).

#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

// Reports how each process and the ledger use each key of stackbondctl's own key file.
Report run_key_status(Context& context);
// Encrypts every session secret in the ledger under the primary key.
Report run_key_rewrap(Context& context);

}  // namespace stackbond::ctl
