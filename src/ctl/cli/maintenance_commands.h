#pragma once

#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

struct DrainOptions {
  bool should_wait = true;
  // Drain although the other servers lack the slots for the bundles.
  bool is_forced = false;
};

Report run_drain(Context& context, const std::string& name, DrainOptions options);
Report run_undrain(Context& context, const std::string& name);
Report run_rebalance(Context& context, bool is_dry_run);

}  // namespace stackbond::ctl
