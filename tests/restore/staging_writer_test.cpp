#include "restore/staging_writer.h"

#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

class StagingWriterTest : public testing::Test {
 protected:
  static std::string make_key(int index) { return std::string(ledger_prefix) + "test/" + std::to_string(index); }

  // The values fill several batches.
  static void write_keys(StagingWriter& writer, int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index)
      writer.write_entry({make_key(index), std::string(100'000, static_cast<char>(index))});
  }

  std::vector<KeyValue> read_keys() { return client_.read_prefix(std::string(ledger_prefix) + "test/"); }

  MemoryStore store_;
  LedgerClient client_{store_, [this](const auto& /*is_done*/) { store_.run_callbacks(); }};
  const WallTime start_time_ = to_wall_time(1'000'000);
};

TEST_F(StagingWriterTest, WritesOnlyWhatAnInterruptedCommandHasNot) {
  StagingWriter first(client_);
  first.claim_cluster("backup", start_time_);
  write_keys(first, 0, 100);
  const std::vector<KeyValue> stored_entries = read_keys();
  ASSERT_THAT(stored_entries.size(), testing::AllOf(testing::Gt(2), testing::Lt(100)));

  StagingWriter second(client_);
  EXPECT_EQ(to_wall_time(second.claim_cluster("backup", start_time_ + 3600s).start_time()), start_time_);
  for (const KeyValue& entry : stored_entries) second.add_stored_entry(entry);
  second.write_entry({make_key(1), "changed"});
  write_keys(second, 1, 100);
  ASSERT_TRUE(second.has_stale_keys());
  for (const KeyValue& entry : stored_entries) second.delete_if_stale(entry.key);
  second.finish_cluster({}, {});
  EXPECT_EQ(second.get_resumed_key_count(), stored_entries.size() - 2);
  EXPECT_EQ(read_keys().size(), 99);
  EXPECT_EQ(store_.read_key(make_key(1)).value, "changed");
  EXPECT_LE(store_.read_key(make_key(2)).revision, stored_entries.back().revision);
}

TEST_F(StagingWriterTest, LetsOnlyOneOfTwoCommandsFinish) {
  store_.repeats_transaction = [](const Transaction& /*transaction*/) { return true; };
  StagingWriter first(client_);
  StagingWriter second(client_);
  first.claim_cluster("backup", start_time_);
  EXPECT_EQ(to_wall_time(second.claim_cluster("other backup", start_time_ + 3600s).start_time()), start_time_ + 3600s);
  EXPECT_THROW(write_keys(first, 0, 100), std::runtime_error);
  EXPECT_THROW(first.finish_cluster({}, {}), std::runtime_error);
  EXPECT_THAT(read_keys(), testing::IsEmpty());
  backup::RestoreReport report;
  report.add_warnings("warning");
  second.finish_cluster({}, report);
  EXPECT_THAT(StagingWriter(client_).claim_cluster("backup", start_time_).report().warnings(),
              testing::ElementsAre("warning"));
}

}  // namespace
}  // namespace stackbond
