#include "backup/usage_archive.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "crypto/keys.h"
#include "crypto/primitives.h"

namespace stackbond {
namespace {

constexpr size_t date_size = std::string_view("YYYY-MM-DD").size();
constexpr size_t checksum_digit_count = 32;

}  // namespace

std::string make_usage_file_name(std::string_view date, std::string_view content) {
  const std::string checksum = absl::BytesToHexString(to_byte_string(compute_sha256({view_bytes(content)})));
  return std::string(date) + "." + checksum.substr(0, checksum_digit_count);
}

bool is_usage_file_name(std::string_view name) {
  const auto is_date_character = [](char character) { return absl::ascii_isdigit(character) || character == '-'; };
  return name.size() == date_size + 1 + checksum_digit_count && name[date_size] == '.' &&
         std::ranges::all_of(name.substr(0, date_size), is_date_character) &&
         std::ranges::all_of(name.substr(date_size + 1), absl::ascii_isxdigit);
}

bool has_valid_usage_checksum(std::string_view name, std::string_view content) {
  return is_usage_file_name(name) && name == make_usage_file_name(name.substr(0, date_size), content);
}

}  // namespace stackbond
