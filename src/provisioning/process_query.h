#pragma once

// Blocking management requests to the group's servers and gateways.

#include <optional>
#include <string>
#include <vector>

#include "monitoring/management_client.h"

namespace stackbond {

struct QueryOptions {
  GroupKeyring group_key;
  // For one request to a server or a gateway.
  Duration query_timeout{};
};

struct QueryTarget {
  std::string name;
  std::string address;
  // Unless it is 0, the response of a gateway with another id counts as none.
  GatewayId gateway_id{};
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
std::vector<OptionalResponse> run_exchanges(const QueryOptions& options, const std::vector<QueryTarget>& targets,
                                            const Exchange& exchange, std::vector<std::string>& warnings);
Exchange make_exchange(management::Request request);

// Like run_exchanges() with query_management().
std::vector<std::optional<management::Response>> query_targets(const QueryOptions& options,
                                                               const std::vector<QueryTarget>& targets,
                                                               const std::vector<BundleId>& bundle_ids,
                                                               std::vector<std::string>& warnings);

// Throws std::runtime_error if `response` is from another gateway than target.gateway_id.
void check_responder(const QueryTarget& target, const management::Response& response);

}  // namespace stackbond
