#include "supervisor/daemon/etcd_log.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "base/bytes.h"
#include "net/files.h"
#include "supervisor/etcd_log.pb.h"
#include "tests/support/temporary_directory.h"

namespace stackbond::supervisor {
namespace {

// tests/faults/restore/restore_drops_last_log_entry.py checks the format against etcd.
class EtcdLogTest : public testing::Test {
 protected:
  EtcdLogTest() {
    create_directories(directory_ / "member/wal");
    start_segment();
  }

  void start_segment() {
    segments_.emplace_back();
    append_record(etcd_log::Record::INITIAL_CHECKSUM, "");
  }

  void append_record(etcd_log::Record::Type type, const std::string& data) {
    checksum_.process_bytes(data.data(), data.size());
    etcd_log::Record record;
    record.set_type(type);
    record.set_checksum(checksum_.checksum());
    record.set_data(data);
    const std::string bytes = record.SerializeAsString();
    const size_t padding_size = -bytes.size() % 8;
    std::array<uint8_t, 8> header{};
    boost::endian::store_little_u64(header.data(), bytes.size());
    if (padding_size != 0) header.back() = 0x80 | padding_size;
    segments_.back().append(to_byte_string(header)).append(bytes).append(padding_size, '\0');
  }

  void append_entry(uint64_t term, uint64_t index) {
    etcd_log::Entry entry;
    entry.set_term(term);
    entry.set_index(index);
    append_record(etcd_log::Record::ENTRY, entry.SerializeAsString());
  }

  void append_state(uint64_t term, uint64_t commit_index) {
    etcd_log::HardState state;
    state.set_term(term);
    state.set_vote(7);
    state.set_commit_index(commit_index);
    append_record(etcd_log::Record::HARD_STATE, state.SerializeAsString());
  }

  // Returns the last segment after commit_log_entries(). Before that call, `suffix` follows its records.
  [[nodiscard]] std::string commit_entries(const std::string& suffix = "") const {
    std::filesystem::path path;
    for (size_t index = 0; index < segments_.size(); ++index) {
      path = directory_ / "member/wal" / (std::to_string(index) + ".wal");
      write_file_atomically(path, segments_[index] + (index + 1 == segments_.size() ? suffix : ""));
    }
    commit_log_entries(directory_.get_path());
    return read_whole_file(path);
  }

  TemporaryDirectory directory_;
  std::vector<std::string> segments_;
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> checksum_;
};

TEST_F(EtcdLogTest, CommitsEntryThatReplacesHigherIndexes) {
  append_state(2, 4);
  for (const uint64_t index : {5, 6, 7}) append_entry(2, index);
  append_entry(3, 6);
  const std::string content = commit_entries(std::string(4096, '\0'));
  append_state(3, 6);
  EXPECT_EQ(content, segments_.back());
}

TEST_F(EtcdLogTest, CommitsEntryOfPreviousSegment) {
  append_entry(2, 5);
  start_segment();
  append_state(4, 4);
  const std::string content = commit_entries();
  append_state(4, 5);
  EXPECT_EQ(content, segments_.back());
}

TEST_F(EtcdLogTest, KeepsHigherCommitIndexOfSnapshot) {
  append_entry(2, 5);
  append_state(2, 9000);
  EXPECT_EQ(commit_entries(), segments_.back());
}

TEST_F(EtcdLogTest, ReplacesInterruptedWrite) {
  append_state(2, 4);
  append_entry(2, 5);
  const std::string partial_frame = std::string("\0\x08\0\0\0\0\0\0", 8) + std::string(600, 'x');
  const std::array contents{commit_entries(partial_frame), commit_entries(partial_frame + std::string(4096, '\0'))};
  append_state(2, 5);
  for (const std::string& content : contents) EXPECT_EQ(content, segments_.back());
}

TEST_F(EtcdLogTest, LeavesDamagedLogUnchanged) {
  append_state(2, 4);
  append_entry(2, 5);
  const size_t frame_offset = segments_.back().size();
  append_entry(2, 6);
  append_entry(2, 7);
  // One byte of the record's size, and one of its checksum.
  for (const size_t offset : {frame_offset + 5, frame_offset + 11}) {
    segments_.back()[offset] ^= 1;
    EXPECT_EQ(commit_entries(), segments_.back()) << "offset " << offset;
    segments_.back()[offset] ^= 1;
  }
}

}  // namespace
}  // namespace stackbond::supervisor
