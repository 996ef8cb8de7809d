#include "backup/backup_file.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>
#include <fstream>
#include <memory>

#include "base/bounded_file.h"
#include "crypto/keys.h"
#include "crypto/primitives.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// A checksum and one backup.Block follow.
constexpr std::string_view legacy_header = "stackbond ledger backup 1\n";
// Each backup.Block follows its size and its checksum.
constexpr std::string_view backup_header = "stackbond ledger backup 2\n";
static_assert(legacy_header.size() == backup_header.size());
constexpr size_t block_header_size = sizeof(uint32_t) + sizeof(Key);
// A block ends with the entry that reaches this size.
constexpr size_t min_block_size = 1 << 20;
// The limit of a Protocol Buffers message.
constexpr size_t max_block_size = INT32_MAX;

std::string compute_block_checksum(const std::string& previous_checksum, std::string_view body) {
  return to_byte_string(compute_sha256({view_bytes(previous_checksum), view_bytes(body)}));
}

[[noreturn]] void reject_damaged_backup(const BackupSource& source) {
  throw std::invalid_argument(fmt::format("{} is truncated or damaged: its checksum differs", source.name));
}

BackupSummary summarize_backup(const backup::Block& last_block, std::string checksum) {
  return {std::chrono::sys_seconds(std::chrono::seconds(last_block.creation_time())), last_block.revision(),
          std::move(checksum)};
}

BackupSummary read_legacy_backup(const BackupSource& source, const EntryVisitor& visit_entry) {
  std::string checksum = source.read_bytes(legacy_header.size(), sizeof(Key));
  backup::Block block;
  if (const std::string body = source.read_bytes(legacy_header.size() + sizeof(Key), max_block_size);
      checksum != to_byte_string(derive_key(Key{}, legacy_header, view_bytes(body))) || !block.ParseFromString(body))
    reject_damaged_backup(source);
  for (const bool is_group_key : {true, false}) {
    for (backup::Block::Entry& entry : *block.mutable_entries()) {
      if (entry.key().starts_with(group_prefix) != is_group_key) continue;
      const auto own_revision = block.process_revisions().find(entry.key());
      visit_entry({entry.key(), std::move(*entry.mutable_value()),
                   own_revision != block.process_revisions().end() ? own_revision->second : block.revision()});
    }
  }
  BackupSummary summary = summarize_backup(block, std::move(checksum));
  summary.is_legacy = true;
  return summary;
}

}  // namespace

BackupWriter::BackupWriter(const std::filesystem::path& path) : file_(path) { file_.append_bytes(backup_header); }

void BackupWriter::add_entry(KeyValue entry) {
  block_size_ += entry.key.size() + entry.value.size();
  ++key_count_;
  backup::Block::Entry& stored = *block_.add_entries();
  stored.set_key(std::move(entry.key));
  stored.set_value(std::move(entry.value));
  stored.set_revision(entry.revision);
  if (block_size_ >= min_block_size) write_block();
}

void BackupWriter::commit_backup(std::chrono::sys_seconds creation_time, Revision revision) {
  block_.set_creation_time(creation_time.time_since_epoch().count());
  block_.set_revision(revision);
  block_.set_is_last(true);
  write_block();
  file_.commit_file();
}

void BackupWriter::commit_failure(const std::string& cause) {
  block_.set_failure(cause);
  commit_backup({}, 0);
}

void BackupWriter::write_block() {
  const std::string body = std::exchange(block_, {}).SerializeAsString();
  block_size_ = 0;
  checksum_ = compute_block_checksum(checksum_, body);
  std::array<uint8_t, sizeof(uint32_t)> size{};
  boost::endian::store_big_u32(size.data(), static_cast<uint32_t>(body.size()));
  file_.append_bytes(std::string(size.begin(), size.end()) + checksum_);
  file_.append_bytes(body);
}

BackupSource open_backup_file(const std::filesystem::path& path) {
  // A restore reads its backup twice, which a pipe does not allow.
  if (!is_regular_file(path)) {
    const auto bytes = std::make_shared<const std::string>(read_bounded_file(path, SIZE_MAX));
    return {path.string(),
            [bytes](uint64_t offset, size_t size) { return bytes->substr(std::min(offset, bytes->size()), size); }};
  }
  // The hourly backup may replace the file at `path` meanwhile.
  const auto file = std::make_shared<std::ifstream>(path, std::ios::binary | std::ios::ate);
  if (!*file) throw_system_error("cannot read " + path.string());
  return {path.string(), [file, path, file_size = static_cast<uint64_t>(file->tellg())](uint64_t offset, size_t size) {
            offset = std::min(offset, file_size);
            std::string bytes(std::min(size, file_size - offset), '\0');
            if (!file->seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes)))
              throw_system_error("cannot read " + path.string());
            return bytes;
          }};
}

BackupSummary read_backup(const BackupSource& source, const EntryVisitor& visit_entry) {
  const std::string header = source.read_bytes(0, backup_header.size());
  if (header == legacy_header) return read_legacy_backup(source, visit_entry);
  if (header != backup_header)
    throw std::invalid_argument(fmt::format("{} was not written by `stackbondctl ledger backup`", source.name));
  std::string checksum;
  for (uint64_t offset = header.size();;) {
    const std::string block_header = source.read_bytes(offset, block_header_size);
    if (block_header.size() != block_header_size) reject_damaged_backup(source);
    const size_t size = boost::endian::load_big_u32(view_bytes(block_header).data());
    if (size > max_block_size) reject_damaged_backup(source);
    backup::Block block;
    {
      const std::string body = source.read_bytes(offset + block_header_size, size);
      checksum = compute_block_checksum(checksum, body);
      if (body.size() != size || !block_header.ends_with(checksum) || !block.ParseFromString(body))
        reject_damaged_backup(source);
    }
    if (!block.failure().empty())
      throw std::invalid_argument(fmt::format("{} has no keys: {}", source.name, block.failure()));
    offset += block_header_size + size;
    for (backup::Block::Entry& entry : *block.mutable_entries())
      visit_entry({std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.revision()});
    if (!block.is_last()) continue;
    if (!source.read_bytes(offset, 1).empty()) reject_damaged_backup(source);
    return summarize_backup(block, std::move(checksum));
  }
}

std::vector<KeyValue> read_group_keys(const BackupSource& source) {
  struct EndOfGroup : std::exception {};
  std::vector<KeyValue> entries;
  try {
    read_backup(source, [&](KeyValue entry) {
      if (!entry.key.starts_with(group_prefix)) throw EndOfGroup();
      entries.push_back(std::move(entry));
    });
  } catch (const EndOfGroup&) {
    return entries;
  }
  return entries;
}

}  // namespace stackbond
