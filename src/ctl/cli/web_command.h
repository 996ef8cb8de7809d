#pragma once

#include <functional>

#include "monitoring/http_server.h"
#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

// Serves the web page until `termination_descriptor` is readable. It listens before it calls `connect_to_group`, so the
// address is one of the caller's network namespace, and not of the configured one.
Report run_web(const std::function<Context&()>& connect_to_group, const HttpOptions& options,
               int termination_descriptor);

}  // namespace stackbond::ctl
