#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Writes `output_directory`/hosts/NAME, the contents of /etc/stackbond, for each host, and
// `output_directory`/routers/ADDRESS for each router. The keys in `output_directory`/secrets are created at the first
// call and kept by later ones. Throws std::runtime_error.
void write_group_files(const GroupPlan& plan, const std::filesystem::path& output_directory);

// Returns the systemd units that `host` runs.
std::vector<std::string> list_host_services(const HostPlan& host);

}  // namespace stackbond
