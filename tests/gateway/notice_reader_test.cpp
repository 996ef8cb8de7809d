#include "gateway/shard/notice_reader.h"

#include <gmock/gmock.h>

#include "ledger/shard_notice.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

class NoticeReaderTest : public testing::Test {
 protected:
  static constexpr ShardId shard_id{1};
  static constexpr Incarnation tenure{5};

  static Transaction::Write make_epoch_notice(uint32_t bundle_id, uint32_t epoch) {
    ledger::BundleRecord record;
    record.set_gateway_id(to_underlying(shard_id));
    record.set_epoch(epoch);
    return make_notice(BundleId{bundle_id}, record);
  }

  // Returns the epoch of each notice that `reader` delivers.
  static std::vector<uint64_t> read_epochs(NoticeReader& reader) {
    std::vector<uint64_t> epochs;
    reader.start_delivery([&](const NoticeReader::Notice& notice) { epochs.push_back(notice.record.epoch()); });
    size_t budget = SIZE_MAX;
    reader.poll(budget);
    return epochs;
  }

  MemoryStore store_;
  std::vector<PoolBlock> blocks_;
};

TEST_F(NoticeReaderTest, WaitsForItsBarrierAndKeepsTheLatestNotices) {
  store_.apply_transaction({.writes = {make_epoch_notice(1, 7)}});
  store_.apply_transaction({.writes = {NoticeReader::make_barrier(shard_id, Incarnation{4})}});
  NoticeReader reader(store_, shard_id, blocks_);
  store_.apply_transaction({.writes = {NoticeReader::make_barrier(ShardId{2}, tenure)}});
  store_.run_callbacks();
  store_.apply_transaction({.writes = {make_epoch_notice(1, 8)}});
  store_.apply_transaction({.writes = {NoticeReader::make_barrier(shard_id, tenure)}});
  EXPECT_FALSE(reader.has_barrier(tenure));

  store_.run_callbacks();
  EXPECT_TRUE(reader.has_barrier(tenure));
  EXPECT_THAT(read_epochs(reader), testing::ElementsAre(8));
}

TEST_F(NoticeReaderTest, BarrierCountsOnlyWhenItsWholeSnapshotIsRead) {
  store_.apply_transaction({.writes = {NoticeReader::make_barrier(shard_id, tenure)}});
  for (uint32_t bundle_id = 1; bundle_id <= 100; ++bundle_id)
    store_.apply_transaction({.writes = {make_epoch_notice(bundle_id, 3)}});
  NoticeReader reader(store_, shard_id, blocks_);
  store_.run_callbacks();
  for (bool has_work = true; has_work;) {
    EXPECT_FALSE(reader.has_barrier(tenure));
    size_t budget = 1;
    has_work = reader.poll(budget);
  }
  EXPECT_TRUE(reader.has_barrier(tenure));
  EXPECT_THAT(read_epochs(reader), testing::SizeIs(100));
}

}  // namespace
}  // namespace stackbond
