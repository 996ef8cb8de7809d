#include "lab/deployment/lab_provisioning.h"

#include <fmt/format.h>

#include "lab/deployment/address_plan.h"

namespace stackbond::lab {

void add_lab_pools(LedgerClient& client, const DeploymentOptions& options) {
  const size_t gateway_count = options.get_gateway_count();
  for (size_t index = 0; index < gateway_count; ++index) {
    IpPrefix ipv4_prefix = get_ipv4_pool(index, gateway_count);
    ipv4_prefix.length = std::max(ipv4_prefix.length, options.servers.min_pool_prefix_length);
    add_pool(client, {ipv4_prefix, get_ipv6_pool(index), static_cast<GatewayId>(index + 1)});
  }
}

std::vector<Subscriber> add_lab_sites(LedgerClient& client, std::span<const Key> public_keys) {
  std::vector<SubscriberChange> sites;
  for (const Key& key : public_keys) sites.push_back({fmt::format("site-{}", sites.size()), key});
  return add_subscribers(client, sites);
}

}  // namespace stackbond::lab
