#include "gateway/daemon/shard_announcer.h"

#include "ledger/keys.h"
#include "tests/net/announced_routes.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

TEST_F(PrivateNetworkTest, GatewayAnnouncesThePoolsOfItsShards) {
  MemoryStore store;
  RouteAnnouncer routes("announce0");
  ShardAnnouncer announcer(routes, store);
  const auto add_pool = [&](const char* index, uint32_t shard_id, const char* ipv4_prefix, const char* ipv6_prefix) {
    ledger::PoolRecord record;
    record.set_gateway_id(shard_id);
    record.set_ipv4_prefix(ipv4_prefix);
    record.set_ipv6_prefix(ipv6_prefix);
    store.write_key(std::string(pool_prefix) + index, record.SerializeAsString());
    store.run_callbacks();
  };
  EventLoop loop;
  const auto has_route_count = [&](const std::vector<GatewayId>& shard_ids, size_t count) {
    return run_until(loop, [&] {
      announcer.update(shard_ids, read_monotonic_clock());
      return count_routes() == count;
    });
  };
  add_pool("0", 1, "100.64.0.0/16", "2001:db8::/48");
  EXPECT_TRUE(has_route_count({GatewayId{1}, GatewayId{2}}, 2));
  add_pool("1", 2, "100.65.0.0/16", "");
  EXPECT_TRUE(has_route_count({GatewayId{1}, GatewayId{2}}, 3));
  EXPECT_TRUE(has_route_count({GatewayId{2}}, 1));
  EXPECT_TRUE(has_route_count({}, 0));
}

}  // namespace
}  // namespace stackbond
