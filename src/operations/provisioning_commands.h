#pragma once

// The commands `key`, `pool` and `server`. Invalid arguments throw std::invalid_argument.

#include <filesystem>
#include <string>

#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/provisioning.h"
#include "wire/site_documents.h"

namespace stackbond::ctl {

// Returns the keys "name", "id", "address", "ipv6_prefix" and "shard_id". "gateway_id" is a deprecated name of the
// last.
Json describe_subscriber(const Subscriber& subscriber);

Json describe_profile(const SiteProfile& profile);
// Returns an element of `history list`.
Json describe_audit_record(const provisioning::AuditRecord& record);

// Adds a warning for each pool whose gateway is not among the registered `gateways`.
void warn_of_unknown_gateways(LedgerClient& client, const std::map<GatewayId, ledger::GatewayRecord>& gateways,
                              std::vector<std::string>& warnings);

Report run_key_generate(const std::filesystem::path& path);
Report run_key_public(const std::filesystem::path& path);
Report run_pool_add(Context& context, const Pool& pool);
// `selector` is as for select_pools(). A removal takes only one pool.
Report run_pool_change(LedgerClient& client, const std::string& selector, const PoolChange& change);
Report run_pool_remove(LedgerClient& client, const std::string& selector);
Report run_pool_list(LedgerClient& client);
Report run_server_remove(LedgerClient& client, const std::string& name);

}  // namespace stackbond::ctl
