#include "operations/report.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace stackbond::ctl {

std::string format_value(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_age(double seconds) {
  if (seconds < 1) return fmt::format("{:.0f} ms", 1e3 * seconds);
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return seconds < 172800 ? fmt::format("{:.0f} h", seconds / 3600) : fmt::format("{:.0f} d", seconds / 86400);
}

std::string format_number_ranges(std::vector<uint32_t> numbers) {
  std::ranges::sort(numbers);
  std::string text;
  for (auto first = numbers.begin(); first != numbers.end();) {
    auto last = std::adjacent_find(first, numbers.end(), [](uint32_t low, uint32_t high) { return high != low + 1; });
    if (last == numbers.end()) --last;
    text += fmt::format("{}{}", text.empty() ? "" : ",", *first);
    if (last != first) text += fmt::format("-{}", *last);
    first = last + 1;
  }
  return text;
}

std::string format_table(const Json& rows, const std::vector<std::string>& keys, const std::string& indentation) {
  std::vector<std::string> lines(rows.size() + 1, indentation);
  size_t column_start = indentation.size();
  for (const std::string& key : keys) {
    size_t column_end = 0;
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index].resize(column_start, ' ');
      lines[index] += index == 0 ? absl::AsciiStrToUpper(key) : format_value(rows[index - 1].value(key, Json()));
      column_end = std::max(column_end, lines[index].size());
    }
    column_start = column_end + 2;
  }
  std::string text;
  for (const std::string& line : lines) text += line + '\n';
  return text;
}

}  // namespace stackbond::ctl
