#pragma once

#include "operations/report.h"

namespace stackbond::ctl {

// Returns an array of objects with a `code` and a `message` for the JSON object of `show bundle`. The first one says
// what limits the bundle now, and the others are contributing problems. docs/troubleshooting.md lists the codes.
Json diagnose_bundle(const Json& bundle);

}  // namespace stackbond::ctl
