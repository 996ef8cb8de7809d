#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "ctl/cli/context.h"
#include "ctl/cli/report.h"
#include "monitoring/management_client.h"
#include "provisioning/provisioning.h"

namespace stackbond::ctl {

struct QueryTarget {
  std::string name;
  std::string address;
  // Unless it is 0, the response of a gateway with another id counts as none.
  GatewayId gateway_id{};
};

// The members and gateways of the ledger at one time.
struct GroupView {
  GroupView() = default;
  explicit GroupView(LedgerClient& client);

  // Returns nothing if the bundle has no owner, or its owner has been evicted or has restarted since.
  [[nodiscard]] const ledger::MemberRecord* find_owner(const ledger::BundleRecord& record) const;
  // Returns the keys of describe_subscriber(), and "routed_prefixes", "state", "owner" and "epoch".
  [[nodiscard]] Json describe_bundle(const Subscriber& subscriber) const;
  // Returns the name of a BundleState, or "unknown" for an active bundle whose owner is in `unreachable_ids`.
  [[nodiscard]] std::string get_bundle_state(const ledger::BundleRecord& record) const;
  // Returns null for 0, and the number for a server that the ledger no longer has.
  [[nodiscard]] Json get_server_name(uint32_t server_id) const;
  // Returns the servers that are not evicted, in the order of `members`.
  [[nodiscard]] std::vector<QueryTarget> list_server_targets() const;
  [[nodiscard]] std::vector<QueryTarget> list_gateway_targets() const;
  [[nodiscard]] const ledger::ShardRecord* find_shard(const ledger::BundleRecord& record) const;
  // Returns the gateway that serves the bundle, or nothing if there is none.
  [[nodiscard]] std::optional<QueryTarget> find_gateway_target(const ledger::BundleRecord& record) const;

  // Sets `unreachable_ids` from the result of describe_servers().
  void mark_unreachable_servers(const Json& servers);

  std::set<ServerId> unreachable_ids;
  std::map<ServerId, ledger::MemberRecord> members;
  std::map<GatewayId, ledger::GatewayRecord> gateways;
  std::set<GatewayId> drained_gateway_ids;
  std::map<ShardId, ledger::ShardRecord> shards;
};

using OptionalResponse = std::optional<management::Response>;
using Exchange = std::function<management::Response(ManagementConnection&)>;

// Throws std::runtime_error.
SocketAddress parse_target_address(const QueryTarget& target);

// Queries all `targets` concurrently and returns the responses in order. A failure adds to `warnings`.
std::vector<OptionalResponse> query_concurrently(
    const std::vector<QueryTarget>& targets,
    const std::function<management::Response(const SocketAddress&)>& query_address, std::vector<std::string>& warnings);
// Like query_concurrently(), with `exchange` on one connection to each target.
std::vector<OptionalResponse> run_exchanges(const Context& context, const std::vector<QueryTarget>& targets,
                                            const Exchange& exchange, std::vector<std::string>& warnings);
Exchange make_exchange(management::Request request);

// Like run_exchanges() with query_management().
std::vector<std::optional<management::Response>> query_targets(const Context& context,
                                                               const std::vector<QueryTarget>& targets,
                                                               const std::vector<BundleId>& bundle_ids,
                                                               std::vector<std::string>& warnings);

// Protocol buffer maps have no defined order.
inline Json to_sorted_json(const google::protobuf::Map<std::string, uint64_t>& counters) {
  return std::map<std::string, uint64_t>(counters.begin(), counters.end());
}

// Throws std::runtime_error if `response` is from another gateway than target.gateway_id.
void check_responder(const QueryTarget& target, const management::Response& response);

}  // namespace stackbond::ctl
