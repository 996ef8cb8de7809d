#pragma once

// The commands `key`, `pool`, `subscriber` and `server`. Invalid arguments throw std::invalid_argument.

#include <filesystem>
#include <string>
#include <vector>

#include "ctl/cli/report.h"
#include "ctl/provisioning.h"

namespace stackbond::ctl {

// An empty `ipv6_prefix` gives a pool without IPv6.
Pool parse_pool(const std::string& ipv4_prefix, const std::string& ipv6_prefix, GatewayId gateway_id);
NewSubscriber parse_subscriber(const std::string& name, const std::string& public_key);
// Reads lines of "NAME PUBLIC_KEY". Empty lines and lines that start with # are ignored.
std::vector<NewSubscriber> read_subscriber_file(const std::filesystem::path& path);

// Returns the keys "name", "id", "address", "ipv6_prefix" and "gateway_id".
Json describe_subscriber(const Subscriber& subscriber);

Report run_key_generate(const std::filesystem::path& path);
Report run_key_public(const std::filesystem::path& path);
Report run_pool_add(LedgerClient& client, const Pool& pool);
Report run_pool_list(LedgerClient& client);
Report run_subscriber_add(LedgerClient& client, const std::vector<NewSubscriber>& subscribers);
Report run_subscriber_remove(LedgerClient& client, const std::string& name);
Report run_subscriber_list(LedgerClient& client, bool includes_removed);
Report run_server_remove(LedgerClient& client, const std::string& name);

}  // namespace stackbond::ctl
