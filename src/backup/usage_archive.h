#pragma once

// The totals of a complete usage snapshot never change, and are four fifths of a ledger after a year. So they move
// from etcd to a file on every member's disk, and etcd keeps only the file's name. See journal/usage_archive.md.

#include <optional>
#include <string>
#include <string_view>

namespace stackbond {

class UsageArchive {
 public:
  virtual ~UsageArchive() = default;

  // Returns whether a majority of the members has stored the file durably.
  virtual bool store_file(const std::string& name, const std::string& content) = 0;
  // Returns nothing if no member that answers has an undamaged copy.
  virtual std::optional<std::string> read_file(const std::string& name) = 0;
};

// Returns "DATE.CHECKSUM". `content` is a serialized UsageChunk with all of a snapshot's totals.
std::string make_usage_file_name(std::string_view date, std::string_view content);
// Returns whether `name` has that form, so that it is safe as a part of a path.
bool is_usage_file_name(std::string_view name);
bool has_valid_usage_checksum(std::string_view name, std::string_view content);

}  // namespace stackbond
