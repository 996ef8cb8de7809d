#include "supervisor/daemon/etcd_log.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "net/files.h"
#include "supervisor/etcd_log.pb.h"

namespace stackbond::supervisor {
namespace {

using LogChecksum = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

// A frame has a little-endian header, a record, and padding to a multiple of the header's size. The header's highest
// byte has the padding's size and frame_padding_flag, and the others have the record's size.
constexpr size_t frame_header_size = 8;
constexpr int frame_padding_shift = 56;
constexpr uint64_t frame_padding_flag = 0x80;
// Several times etcd's limit of a request.
constexpr size_t max_log_record_size = 10 << 20;
constexpr size_t log_sector_size = 512;

struct LogSegment {
  // The valid frames.
  std::string content;
  LogChecksum checksum;
  std::optional<etcd_log::Entry> last_entry;
  etcd_log::HardState state;
  bool is_damaged = false;
};

// Boost takes the remainder without the final reflection and inversion.
LogChecksum resume_checksum(uint32_t checksum) {
  uint32_t remainder = 0;
  for (int bit_index = 0; bit_index < 32; ++bit_index) remainder = (remainder << 1) | ((~checksum >> bit_index) & 1);
  return LogChecksum(remainder);
}

// Returns false, and leaves `segment` unchanged, if `bytes` is no valid record.
bool apply_log_record(std::string_view bytes, LogSegment& segment) {
  etcd_log::Record record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
  LogChecksum checksum =
      record.type() == etcd_log::Record::INITIAL_CHECKSUM ? resume_checksum(record.checksum()) : segment.checksum;
  checksum.process_bytes(record.data().data(), record.data().size());
  if (checksum.checksum() != record.checksum()) return false;
  if (record.type() == etcd_log::Record::ENTRY) {
    etcd_log::Entry entry;
    if (!entry.ParseFromString(record.data())) return false;
    // It replaces all earlier entries from its index on.
    segment.last_entry = std::move(entry);
  } else if (record.type() == etcd_log::Record::HARD_STATE) {
    etcd_log::HardState state;
    if (!state.ParseFromString(record.data())) return false;
    segment.state = std::move(state);
  }
  segment.checksum = checksum;
  return true;
}

// etcd takes an invalid record for an interrupted write if its part of any sector is all zeros.
bool has_unwritten_sector(std::string_view content, size_t offset, size_t end_offset) {
  while (offset < end_offset) {
    const size_t size = std::min(end_offset - offset, log_sector_size - offset % log_sector_size);
    if (content.substr(offset, size).find_first_not_of('\0') == std::string_view::npos) return true;
    offset += size;
  }
  return false;
}

LogSegment read_log_segment(const std::filesystem::path& path) {
  LogSegment segment;
  segment.content = read_file_part(path, 0, file_size(path)).value_or("");
  const std::string_view content = segment.content;
  size_t offset = 0;
  while (offset + frame_header_size <= content.size()) {
    const uint64_t header = boost::endian::load_little_u64(view_bytes(content).data() + offset);
    // The rest is preallocated.
    if (header == 0) break;
    const size_t record_size = header & ((uint64_t{1} << frame_padding_shift) - 1);
    const size_t record_offset = offset + frame_header_size;
    const size_t end_offset = record_offset + record_size + (header >> frame_padding_shift) % frame_header_size;
    segment.is_damaged = record_size > max_log_record_size;
    if (segment.is_damaged || end_offset > content.size()) break;
    if (!apply_log_record(content.substr(record_offset, record_size), segment)) {
      segment.is_damaged = !has_unwritten_sector(content, record_offset, end_offset);
      break;
    }
    offset = end_offset;
  }
  segment.content.resize(offset);
  return segment;
}

void append_hard_state(LogSegment& segment) {
  etcd_log::Record record;
  record.set_type(etcd_log::Record::HARD_STATE);
  record.set_data(segment.state.SerializeAsString());
  segment.checksum.process_bytes(record.data().data(), record.data().size());
  record.set_checksum(segment.checksum.checksum());
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_size = (frame_header_size - bytes.size() % frame_header_size) % frame_header_size;
  const uint64_t padding_field = padding_size == 0 ? 0 : frame_padding_flag | padding_size;
  std::array<uint8_t, frame_header_size> header{};
  boost::endian::store_little_u64(header.data(), bytes.size() | (padding_field << frame_padding_shift));
  segment.content.append(to_byte_string(header)).append(bytes).append(padding_size, '\0');
}

}  // namespace

void commit_log_entries(const std::filesystem::path& etcd_directory) {
  // The latest segment is the first.
  std::set<std::filesystem::path, std::greater<>> paths;
  for (const auto& file : std::filesystem::directory_iterator(etcd_directory / "member" / "wal")) {
    if (file.path().extension() == ".wal") paths.insert(file.path());
  }
  if (paths.empty()) return;
  // A segment begins with the hard state, but may have no entry.
  LogSegment segment = read_log_segment(*paths.begin());
  std::optional<etcd_log::Entry> entry = segment.last_entry;
  for (auto path = std::next(paths.begin()); !entry && path != paths.end(); ++path)
    entry = read_log_segment(*path).last_entry;
  if (segment.is_damaged || segment.content.empty() || !entry || entry->index() <= segment.state.commit_index()) return;
  segment.state.set_term(std::max(segment.state.term(), entry->term()));
  segment.state.set_commit_index(entry->index());
  append_hard_state(segment);
  write_file_atomically(*paths.begin(), segment.content);
}

}  // namespace stackbond::supervisor
