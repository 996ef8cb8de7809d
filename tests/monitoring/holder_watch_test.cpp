#include "operations/holder_watch.h"

#include <gtest/gtest.h>

#include "tests/support/memory_store.h"

namespace stackbond::ctl {
namespace {

TEST(HolderWatch, FollowsAHandoverAndAChangeOfTheShard) {
  MemoryStore store;
  const auto set_holder = [&](uint16_t shard_id, uint32_t holder_id) {
    ledger::ShardRecord record;
    record.set_holder_id(holder_id);
    store.write_key(make_shard_key(ShardId{shard_id}), record.SerializeAsString());
    store.run_callbacks();
  };
  const auto set_shard = [&](uint32_t bundle_id, uint32_t shard_id) {
    ledger::BundleRecord record;
    record.set_gateway_id(shard_id);
    store.write_key(make_bundle_key(BundleId{bundle_id}), record.SerializeAsString());
    store.run_callbacks();
  };
  set_holder(1, 5);
  set_shard(1, 1);
  HolderWatch watch(store, BundleId{1});
  EXPECT_FALSE(watch.has_other_holder(GatewayId{5}));
  set_holder(2, 7);
  set_shard(10, 2);
  EXPECT_FALSE(watch.has_other_holder(GatewayId{5}));
  set_holder(1, 6);
  EXPECT_TRUE(watch.has_other_holder(GatewayId{5}));
  EXPECT_FALSE(watch.has_other_holder(GatewayId{6}));
  set_shard(1, 2);
  EXPECT_TRUE(watch.has_other_holder(GatewayId{6}));
}

}  // namespace
}  // namespace stackbond::ctl
