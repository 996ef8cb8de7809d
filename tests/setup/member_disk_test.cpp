#include "supervisor/daemon/member_disk.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <fstream>

#include "net/files.h"
#include "tests/support/temporary_directory.h"

namespace stackbond::supervisor {
namespace {

class MemberDiskTest : public testing::Test {
 protected:
  MemberDiskTest() {
    state_.mutable_cluster()->set_generation(1'799'446'951'349);
    state_.mutable_cluster()->set_phase(OPEN);
    for (const char* endpoint : {"10.0.0.1:2379", "10.0.0.2:2379"})
      (*state_.mutable_disk_versions())[endpoint] = 70'000;
    state_.set_etcd_release(304);
    create_data();
  }

  void create_data() const {
    create_directories(disk_.get_etcd_directory() / "member/wal");
    disk_.write_state(state_);
  }

  [[nodiscard]] bool is_state_intact() const {
    return google::protobuf::util::MessageDifferencer::Equals(disk_.read_state(), state_);
  }

  TemporaryDirectory directory_;
  MemberDisk disk_{directory_ / "disk"};
  std::filesystem::path state_path_ = disk_.get_etcd_directory() / "supervisor.state";
  DiskState state_;
};

TEST_F(MemberDiskTest, ReadsNoWrongStateAfterAnyChangedBit) {
  ASSERT_TRUE(is_state_intact());
  const std::string bytes = read_whole_file(state_path_);
  for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    std::string damaged = bytes;
    damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1 << bit_index % 8));
    std::ofstream(state_path_) << damaged;
    EXPECT_EQ(disk_.read_state().ByteSizeLong(), 0) << "bit_index=" << bit_index;
  }
}

TEST_F(MemberDiskTest, ReadsAFileWithoutAChecksum) {
  write_file_atomically(state_path_, state_.SerializeAsString());
  EXPECT_TRUE(is_state_intact());
}

TEST_F(MemberDiskTest, ReadsAFileThatAnEarlierReleaseHasRewritten) {
  for (const uint32_t etcd_release : {304, 0}) {
    state_.set_etcd_release(etcd_release);
    create_data();
    ASSERT_TRUE(is_state_intact());
    // That release parses the whole file, and serializes every field again, also an unknown one.
    DiskState rewritten_state;
    ASSERT_TRUE(rewritten_state.ParseFromString(read_whole_file(state_path_)));
    for (DiskState* state : {&state_, &rewritten_state}) ++(*state->mutable_disk_versions())["10.0.0.1:2379"];
    write_file_atomically(state_path_, rewritten_state.SerializeAsString());
    EXPECT_TRUE(is_state_intact());
  }
}

TEST_F(MemberDiskTest, KeepsEveryArchiveOfOneGeneration) {
  disk_.archive_data();
  create_data();
  disk_.archive_data();
  for (const char* name : {"disk/replaced-1799446951349/member", "disk/replaced-1799446951349.2/member"})
    EXPECT_TRUE(exists(directory_ / name)) << name;
}

}  // namespace
}  // namespace stackbond::supervisor
