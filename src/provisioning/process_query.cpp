#include "provisioning/process_query.h"

#include <fmt/core.h>

#include <future>

namespace stackbond {

void check_responder(const QueryTarget& target, const management::Response& response) {
  const uint32_t responder_id = response.gateway().gateway_id();
  if (target.gateway_id != GatewayId{} && responder_id != 0 && responder_id != to_underlying(target.gateway_id))
    throw std::runtime_error(fmt::format("the gateway with id {} has its address", responder_id));
}

std::vector<OptionalResponse> query_concurrently(
    const std::vector<QueryTarget>& targets,
    const std::function<management::Response(const SocketAddress&)>& query_address,
    std::vector<std::string>& warnings) {
  std::vector<std::future<management::Response>> futures;
  futures.reserve(targets.size());
  for (const QueryTarget& target : targets) {
    futures.push_back(std::async(std::launch::async, [&] { return query_address(parse_target_address(target)); }));
  }
  std::vector<OptionalResponse> responses(targets.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    try {
      management::Response response = futures[index].get();
      check_responder(targets[index], response);
      responses[index] = std::move(response);
    } catch (const std::runtime_error& error) {
      warnings.push_back(fmt::format("{} is unreachable: {}", targets[index].name, error.what()));
    }
  }
  return responses;
}

SocketAddress parse_target_address(const QueryTarget& target) {
  const std::optional<SocketAddress> address = SocketAddress::parse(target.address);
  if (!address) throw std::runtime_error(fmt::format(R"(invalid address "{}" in the ledger)", target.address));
  return *address;
}

std::vector<OptionalResponse> run_exchanges(const QueryOptions& options, const std::vector<QueryTarget>& targets,
                                            const Exchange& exchange, std::vector<std::string>& warnings) {
  const auto query_address = [&](const SocketAddress& address) {
    ManagementConnection connection(address, options.group_key, options.query_timeout);
    return exchange(connection);
  };
  return query_concurrently(targets, query_address, warnings);
}

Exchange make_exchange(management::Request request) {
  return [request = std::move(request)](ManagementConnection& connection) { return connection.send_request(request); };
}

std::vector<OptionalResponse> query_targets(const QueryOptions& options, const std::vector<QueryTarget>& targets,
                                            const std::vector<BundleId>& bundle_ids,
                                            std::vector<std::string>& warnings) {
  const auto query_address = [&](const SocketAddress& address) {
    return query_management(address, options.group_key, bundle_ids, options.query_timeout);
  };
  return query_concurrently(targets, query_address, warnings);
}

}  // namespace stackbond
