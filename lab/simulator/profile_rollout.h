#pragma once

#include "lab/simulator/simulation.h"
#include "provisioning/site_query.h"

namespace stackbond::lab {

// Asks the owners as `stackbondctl profile status` does, which advances the time. Returns one element for each site.
std::vector<SiteView> query_site_views(Simulation& simulation, size_t site_count);

}  // namespace stackbond::lab
