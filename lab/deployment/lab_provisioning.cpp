#include "lab/deployment/lab_provisioning.h"

#include <fmt/format.h>

#include "lab/deployment/address_plan.h"

namespace stackbond::lab {

std::vector<Pool> list_lab_pools(const ServerSettings& settings, size_t gateway_count) {
  const size_t pool_count = settings.shard_count ? 1 : gateway_count;
  std::vector<Pool> pools;
  for (size_t index = 0; index < pool_count; ++index) {
    Pool& pool = pools.emplace_back(Pool{get_ipv4_pool(index, pool_count), get_ipv6_pool(index)});
    pool.ipv4_prefix.length = std::max(pool.ipv4_prefix.length, settings.min_pool_prefix_length);
    pool.ipv6_length = settings.ipv6_length;
    pool.shard_count = static_cast<uint32_t>(settings.shard_count.value_or(0));
    if (!settings.shard_count) pool.gateway_id = static_cast<GatewayId>(index + 1);
  }
  return pools;
}

void add_lab_pools(LedgerClient& client, const DeploymentOptions& options) {
  ServerSettings settings = options.servers;
  const size_t gateway_count = options.get_gateway_count();
  const size_t thread_count = settings.gateway_thread_count;
  // One shard each is enough for two gateways of one thread, and listed hosts may have one core for each gateway.
  const bool has_one_core = !options.listed_hosts || options.listed_hosts->cores.size() == 1;
  if (!settings.shard_count && has_one_core && (gateway_count > 2 || thread_count > 1)) {
    settings.shard_count = choose_shard_count({get_ipv4_pool(0, 1)});
  }
  for (const Pool& pool : list_lab_pools(settings, gateway_count)) add_pool(client, pool);
}

std::vector<Subscriber> add_lab_sites(LedgerClient& client, std::span<const Key> public_keys) {
  std::vector<SubscriberChange> sites;
  for (const Key& key : public_keys) sites.push_back({fmt::format("site-{}", sites.size()), key});
  return add_subscribers(client, sites);
}

}  // namespace stackbond::lab
