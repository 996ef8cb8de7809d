#include "supervisor/daemon/member_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <boost/crc.hpp>

#include "net/files.h"

namespace stackbond::supervisor {
namespace {

constexpr const char* state_file_name = "supervisor.state";

// Returns the encoding of DiskState.checksum for the preceding bytes.
std::string encode_checksum_field(std::string_view bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  DiskState field;
  field.set_checksum(crc.checksum());
  return field.SerializeAsString();
}

}  // namespace

MemberDisk::MemberDisk(const std::filesystem::path& directory) : directory_(directory) {
  create_private_directory(directory);
  lock_ = FileDescriptor(
      check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory.string()));
  check_system_call(flock(lock_.get(), LOCK_EX | LOCK_NB), "another stackbond-ledger uses " + directory.string());
}

DiskState MemberDisk::read_state() const { return has_etcd_log() ? read_state_file() : DiskState(); }

void MemberDisk::write_state(const DiskState& state) const {
  const std::string bytes = state.SerializeAsString();
  write_file_atomically(get_etcd_directory() / state_file_name, bytes + encode_checksum_field(bytes));
}

void MemberDisk::archive_data() const {
  if (exists(get_etcd_directory() / "member")) {
    const std::string name = fmt::format("replaced-{}", read_state_file().cluster().generation());
    std::filesystem::path archive = directory_ / name;
    for (int number = 2; exists(archive); ++number) archive = directory_ / fmt::format("{}.{}", name, number);
    std::filesystem::rename(get_etcd_directory(), archive);
    spdlog::info("moved the previous data: directory={}", archive.string());
  }
  delete_data();
}

void MemberDisk::delete_data() const {
  std::filesystem::remove_all(get_etcd_directory());
  create_private_directory(get_etcd_directory());
}

DiskState MemberDisk::read_state_file() const {
  const std::filesystem::path path = get_etcd_directory() / state_file_name;
  if (!exists(path)) return {};
  const std::string bytes = read_whole_file(path);
  const std::string body = bytes.substr(0, bytes.size() - std::min(bytes.size(), encode_checksum_field("").size()));
  DiskState state;
  // Files of earlier releases have no checksum. A damaged length can hide one from the parser, but not from the size.
  const auto has_no_checksum = [&] {
    state.DiscardUnknownFields();
    return !state.has_checksum() && state.ByteSizeLong() == bytes.size();
  };
  if (state.ParseFromString(bytes) && (bytes == body + encode_checksum_field(body) || has_no_checksum())) {
    state.clear_checksum();
    return state;
  }
  spdlog::error("the state file is damaged, so this member has no usable data: path={}", path.string());
  return {};
}

bool MemberDisk::has_etcd_log() const { return exists(get_etcd_directory() / "member" / "wal"); }

}  // namespace stackbond::supervisor
