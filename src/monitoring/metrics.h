#pragma once

#include <string>

#include "wire/management.pb.h"

namespace stackbond {

// Returns the Prometheus text format of a server's response with its census, or of a gateway's with its scan, and of
// the calling process's resource use. Every label value is a name from the source code, so the number of series is
// constant.
std::string format_metrics(const management::Response& response, bool is_reload_successful);

}  // namespace stackbond
