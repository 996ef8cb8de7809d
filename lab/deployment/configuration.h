#pragma once

// The contents of a deployment's configuration files. Key files are in the same directory.

#include <string>
#include <vector>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/deployment_options.h"

namespace stackbond::lab {

inline constexpr const char* group_key_file_name = "group.key";
inline constexpr const char* identity_key_file_name = "identity.key";
inline constexpr const char* monitoring_token_file_name = "monitoring.token";

// Returns the address of a server or a gateway.
IpAddress get_host_address(const DeploymentOptions& options, FabricHost host);
// Moves a port of a server by 100 for each earlier server that ListedHosts has on the same address.
SocketAddress get_server_address(const DeploymentOptions& options, size_t server_index, uint16_t base_port);
// Returns the address at which a server or a gateway answers management queries.
SocketAddress get_management_address(const DeploymentOptions& options, FabricHost host);
// Returns the address that sites dial to reach a server.
SocketAddress get_dialed_address(const DeploymentOptions& options, size_t server_index);
// Returns the path of a gateway's Geneve datagrams: `local` is the gateway and `remote` is the core.
DatagramPath get_geneve_path(const DeploymentOptions& options, size_t gateway_index);

// Returns the client address of each member of the ledger.
std::vector<std::string> list_ledger_endpoints(const DeploymentOptions& options);
std::vector<std::string> make_etcd_arguments(const DeploymentOptions& options, size_t member_index,
                                             const std::filesystem::path& data_directory);

std::string format_server_config(const DeploymentOptions& options, size_t server_index);
std::string format_gateway_config(const DeploymentOptions& options, size_t gateway_index);
std::string format_ctl_config(const DeploymentOptions& options, const std::string& network_namespace);

}  // namespace stackbond::lab
