#include "supervisor/daemon/member_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "net/files.h"

namespace stackbond::supervisor {
namespace {

constexpr const char* state_file_name = "supervisor.state";

}  // namespace

MemberDisk::MemberDisk(const std::filesystem::path& directory) : directory_(directory) {
  create_private_directory(directory);
  lock_ = FileDescriptor(
      check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory.string()));
  check_system_call(flock(lock_.get(), LOCK_EX | LOCK_NB), "another stackbond-ledger uses " + directory.string());
}

DiskState MemberDisk::read_state() const { return has_etcd_log() ? read_state_file() : DiskState(); }

void MemberDisk::write_state(const DiskState& state) const {
  write_file_atomically(get_etcd_directory() / state_file_name, state.SerializeAsString());
}

void MemberDisk::archive_data() const {
  if (has_etcd_log()) {
    const auto archive = directory_ / fmt::format("replaced-{}", read_state_file().cluster().generation());
    std::filesystem::remove_all(archive);
    std::filesystem::rename(get_etcd_directory(), archive);
    spdlog::info("moved the previous data: directory={}", archive.string());
  }
  std::filesystem::remove_all(get_etcd_directory());
  create_private_directory(get_etcd_directory());
}

DiskState MemberDisk::read_state_file() const {
  const std::filesystem::path path = get_etcd_directory() / state_file_name;
  DiskState state;
  return exists(path) && state.ParseFromString(read_whole_file(path)) ? state : DiskState();
}

bool MemberDisk::has_etcd_log() const { return exists(get_etcd_directory() / "member" / "wal"); }

}  // namespace stackbond::supervisor
