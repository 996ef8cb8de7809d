#include "gateway/epoch_reader.h"

#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

TEST(EpochReaderTest, WaitsForItsBarrierAndReturnsTheLatestVersions) {
  constexpr GatewayId shard_id{1};
  constexpr Incarnation tenure{5};
  MemoryStore store;
  store.write_key(make_bundle_key(BundleId{1}), "old");
  store.apply_transaction({.writes = {EpochReader::make_barrier(shard_id, Incarnation{4})}});
  EpochReader reader(store, shard_id);
  store.apply_transaction({.writes = {EpochReader::make_barrier(GatewayId{2}, tenure)}});
  store.run_callbacks();
  store.write_key(make_bundle_key(BundleId{1}), "new");
  store.apply_transaction({.writes = {EpochReader::make_barrier(shard_id, tenure)}});
  EXPECT_FALSE(reader.take_records(tenure));

  store.run_callbacks();
  EXPECT_THAT(reader.take_records(tenure).value_or(WatchUpdate()).entries,
              testing::ElementsAre(testing::Field(&KeyValue::value, "new")));
}

}  // namespace
}  // namespace stackbond
