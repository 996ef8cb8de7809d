#include "supervisor/daemon/member_disk.h"

#include <fcntl.h>
#include <google/protobuf/unknown_field_set.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <boost/crc.hpp>

#include "net/files.h"
#include "supervisor/member_files.h"

namespace stackbond::supervisor {
namespace {

constexpr const char* state_file_name = "supervisor.state";
constexpr const char* discarded_state_file_name = "discarded.state";

std::string encode_release_field(uint64_t value) {
  google::protobuf::UnknownFieldSet fields;
  fields.AddVarint(DiskState::kEtcdReleaseFieldNumber, value);
  std::string bytes;
  fields.SerializeToString(&bytes);
  return bytes;
}

// Returns the bytes that follow `body` in the state file: the field etcd_release with a CRC-32 as its value, and again
// with its real value. A parser keeps only the last one. In a field of its own, an earlier release would preserve the
// checksum while it changes the rest.
std::string encode_trailer(const std::string& body, uint32_t etcd_release) {
  constexpr uint64_t fixed_size_bit = uint64_t{1} << 32;
  const std::string release_field = encode_release_field(etcd_release);
  boost::crc_32_type crc;
  crc.process_bytes(body.data(), body.size());
  crc.process_bytes(release_field.data(), release_field.size());
  return encode_release_field(fixed_size_bit | crc.checksum()) + release_field;
}

DiskState read_state_file(const std::filesystem::path& path) {
  if (!exists(path)) return {};
  const std::string bytes = read_whole_file(path);
  DiskState state;
  const auto has_valid_checksum = [&] {
    const size_t trailer_size = encode_trailer("", state.etcd_release()).size();
    const std::string body = bytes.substr(0, bytes.size() - std::min(bytes.size(), trailer_size));
    return bytes == body + encode_trailer(body, state.etcd_release());
  };
  // Files of earlier releases have no checksum. A damaged length can hide one from the parser, but not from the size.
  const auto has_no_checksum = [&] {
    state.DiscardUnknownFields();
    return state.ByteSizeLong() == bytes.size();
  };
  if (state.ParseFromString(bytes) && (has_valid_checksum() || has_no_checksum())) return state;
  spdlog::error("the state file is damaged, so this member has no usable data: path={}", path.string());
  return {};
}

void write_state_file(const std::filesystem::path& path, const DiskState& state) {
  const std::string bytes = state.SerializeAsString();
  write_file_atomically(path, bytes + encode_trailer(bytes, state.etcd_release()));
}

}  // namespace

MemberDisk::MemberDisk(const std::filesystem::path& directory) : directory_(directory) {
  create_private_directory(directory);
  lock_ = FileDescriptor(
      check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory.string()));
  check_system_call(flock(lock_.get(), LOCK_EX | LOCK_NB), "another stackbond-ledger uses " + directory.string());
}

DiskState MemberDisk::read_state() const {
  return has_etcd_log() ? read_state_file(get_etcd_directory() / state_file_name) : DiskState();
}

void MemberDisk::write_state(const DiskState& state) const {
  write_state_file(get_etcd_directory() / state_file_name, state);
}

DiskState MemberDisk::read_discarded_state() const { return read_state_file(directory_ / discarded_state_file_name); }

void MemberDisk::write_discarded_state(const DiskState& state) const {
  write_state_file(directory_ / discarded_state_file_name, state);
}

std::filesystem::path MemberDisk::get_saved_ledger_path() const { return directory_ / saved_ledger_file_name; }

uint64_t MemberDisk::get_database_size() const {
  std::error_code error;
  const uint64_t size = file_size(get_etcd_directory() / "member" / "snap" / "db", error);
  return error ? 0 : size;
}

void MemberDisk::archive_data() const {
  if (exists(get_etcd_directory() / "member")) {
    const std::string name =
        fmt::format("replaced-{}", read_state_file(get_etcd_directory() / state_file_name).cluster().generation());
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

bool MemberDisk::has_etcd_log() const { return exists(get_etcd_directory() / "member" / "wal"); }

}  // namespace stackbond::supervisor
