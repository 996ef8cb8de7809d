#pragma once

// The contents of a deployment's configuration files. Key files are in the same directory.

#include <string>
#include <vector>

#include "lab/deployment/deployment_options.h"

namespace stackbond::lab {

inline constexpr const char* group_key_file_name = "group.key";
inline constexpr const char* identity_key_file_name = "identity.key";

// Returns the client address of each member of the ledger.
std::vector<std::string> list_ledger_endpoints(size_t server_count);
std::vector<std::string> make_etcd_arguments(size_t member_index, size_t server_count,
                                             const std::filesystem::path& data_directory);

std::string format_server_config(const DeploymentOptions& options, size_t server_index);
std::string format_gateway_config(const DeploymentOptions& options, size_t gateway_index);
std::string format_ctl_config(const DeploymentOptions& options, const std::string& network_namespace);

}  // namespace stackbond::lab
