#include "backup/backup_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <boost/endian/conversion.hpp>

#include "base/bytes.h"
#include "base/time.h"
#include "restore/backup_path.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

class BackupFileTest : public testing::Test {
 protected:
  BackupFileTest() {
    BackupWriter writer(path_);
    for (Revision revision = 1; revision <= key_count; ++revision)
      writer.add_entry({std::to_string(revision), std::string(value_size, 'x'), revision});
    writer.commit_backup(std::chrono::sys_seconds(77s), 9);
  }

  // Each key fills a block.
  static constexpr int key_count = 3;
  static constexpr size_t value_size = 1 << 20;
  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_ / "backup";
};

TEST_F(BackupFileTest, ReadsOneBlockAtATime) {
  const BackupSource file = open_backup_file(path_);
  const BackupSource source{"backup", [&](uint64_t offset, size_t size) {
                              EXPECT_LT(size, 2 * value_size);
                              return file.read_bytes(offset, size);
                            }};
  std::vector<Revision> revisions;
  const BackupSummary summary = read_backup(source, [&](const KeyValue& entry) {
    EXPECT_EQ(entry.value.size(), value_size);
    revisions.push_back(entry.revision);
  });
  EXPECT_THAT(revisions, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(summary.creation_time.time_since_epoch(), 77s);
  EXPECT_EQ(summary.revision, 9);
}

TEST_F(BackupFileTest, RejectsATruncatedExtendedOrChangedFile) {
  const std::string bytes = read_whole_file(path_);
  constexpr size_t header_size = 26;
  const size_t block_size = 4 + 32 + boost::endian::load_big_u32(view_bytes(bytes).data() + header_size);
  std::vector<std::string> damaged_files{bytes + "x", std::string(bytes).erase(header_size + block_size, block_size)};
  for (const size_t size :
       {size_t{0}, header_size, size_t{29}, size_t{58}, header_size + block_size, bytes.size() - 1}) {
    damaged_files.push_back(bytes.substr(0, size));
    damaged_files.push_back(std::string(bytes).replace(size, 1, 1, static_cast<char>(~bytes[size])));
  }
  for (const std::string& damaged : damaged_files) {
    write_file_atomically(path_, damaged);
    EXPECT_THROW(read_backup(open_backup_file(path_), [](const KeyValue& /*entry*/) {}), std::invalid_argument);
  }
}

TEST_F(BackupFileTest, KeepsThePreviousFileUntilTheCommit) {
  const std::string bytes = read_whole_file(path_);
  BackupWriter(path_).add_entry({"key", std::string(value_size, 'y')});
  EXPECT_EQ(read_whole_file(path_), bytes);
  EXPECT_FALSE(exists(directory_ / "backup.partial"));
}

TEST(BackupPathTest, FollowsALinkAndRefusesAPipe) {
  const TemporaryDirectory directory;
  const std::filesystem::path root = canonical(directory.get_path());
  write_file_atomically(root / "target", "");
  create_symlink(root / "target", root / "link");
  create_symlink(root / "absent", root / "dangling");
  ASSERT_EQ(mkfifo((root / "pipe").c_str(), 0600), 0);
  EXPECT_EQ(resolve_backup_path(root / "link"), root / "target");
  EXPECT_EQ(resolve_backup_path(root / "new"), root / "new");
  for (const char* name : {"pipe", "dangling"}) EXPECT_THROW(resolve_backup_path(root / name), std::invalid_argument);
}

}  // namespace
}  // namespace stackbond
