#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace stackbond::ctl {

using Json = nlohmann::ordered_json;

// The result of a command, in both output formats.
struct Report {
  Json json;
  std::string text;
  // Printed on standard error in both formats.
  std::vector<std::string> warnings;
  // Unless it is empty, the command prints its result and then fails with this message.
  std::string error;
};

// Returns null for an empty text.
inline Json to_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

// Returns a string without quotes, a number, "yes" or "no", or "-" for null.
std::string format_value(const Json& value);

// Such as "850 ms", "42 s", "7 min" or "3 h".
std::string format_age(double seconds);

// Such as "1-4,7" for the numbers 1, 2, 3, 4 and 7 in any order.
std::string format_number_ranges(std::vector<uint32_t> numbers);

// Returns one aligned line per object of `rows`, below a heading of the upper-case `keys`.
std::string format_table(const Json& rows, const std::vector<std::string>& keys, const std::string& indentation = "");

}  // namespace stackbond::ctl
