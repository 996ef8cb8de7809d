#pragma once

// The commands `key`, `pool` and `server`. Invalid arguments throw std::invalid_argument.

#include <filesystem>
#include <string>

#include "ctl/cli/report.h"
#include "ctl/provisioning.h"

namespace stackbond::ctl {

// An empty `ipv6_prefix` gives a pool without IPv6.
Pool parse_pool(const std::string& ipv4_prefix, const std::string& ipv6_prefix, GatewayId gateway_id);

// Returns the keys "name", "id", "address", "ipv6_prefix" and "gateway_id".
Json describe_subscriber(const Subscriber& subscriber);

Report run_key_generate(const std::filesystem::path& path);
Report run_key_public(const std::filesystem::path& path);
Report run_pool_add(LedgerClient& client, const Pool& pool);
Report run_pool_list(LedgerClient& client);
Report run_server_remove(LedgerClient& client, const std::string& name);

}  // namespace stackbond::ctl
