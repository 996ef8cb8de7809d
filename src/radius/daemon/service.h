#pragma once

#include "provisioning/radius_config.h"

namespace stackbond::radius {

// Runs until `termination_descriptor` is readable.
void run_service(const Config& config, int termination_descriptor);

}  // namespace stackbond::radius
