#include "provisioning/labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/utf8.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {
namespace {

// They are part of the subscriber's record, which each auction sends and each new epoch commits.
constexpr size_t max_total_label_size = 256;

void validate_label(const std::string& key, const std::string& value) {
  const auto is_allowed = [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_' || character == '-';
  };
  if (key.empty() || !absl::ascii_islower(key.front()) || !std::ranges::all_of(key, is_allowed)) {
    throw std::invalid_argument(fmt::format(
        R"(invalid label key {}: expected lower-case letters, digits, "_" and "-", beginning with a letter)",
        quote_input(key)));
  }
  if (to_printable_utf8(value) != value || value.find(';') != std::string::npos ||
      absl::StripAsciiWhitespace(value) != value) {
    throw std::invalid_argument(
        fmt::format(R"(invalid value {} of the label {}: expected UTF-8 without ";", control characters or )"
                    "surrounding white space",
                    quote_input(value), key));
  }
}

}  // namespace

void parse_label(const std::string& text, Labels& labels) {
  const size_t separator_index = text.find('=');
  if (separator_index == std::string::npos)
    throw std::invalid_argument(fmt::format("invalid label {}: expected KEY=VALUE", quote_input(text)));
  const std::string key(absl::StripAsciiWhitespace(text.substr(0, separator_index)));
  const std::string value(absl::StripAsciiWhitespace(text.substr(separator_index + 1)));
  validate_label(key, value);
  if (!labels.try_emplace(key, value).second)
    throw std::invalid_argument(fmt::format("the label {} appears twice", key));
}

Labels parse_label_list(const std::string& text) {
  Labels labels;
  for (const auto part : absl::StrSplit(text, ';', absl::SkipWhitespace())) parse_label(std::string(part), labels);
  return labels;
}

void validate_labels(const Labels& labels) {
  size_t size = 0;
  for (const auto& [key, value] : labels) {
    validate_label(key, value);
    if (!value.empty()) size += key.size() + 1 + value.size();
  }
  if (size > max_total_label_size)
    throw std::invalid_argument(fmt::format("labels of {} bytes exceed the limit of {}", size, max_total_label_size));
}

Labels get_labels(const ledger::BundleRecord& record) {
  Labels labels;
  for (const std::string& label : record.labels())
    labels.insert(std::pair<std::string, std::string>(absl::StrSplit(label, absl::MaxSplits('=', 1))));
  return labels;
}

void set_labels(const Labels& labels, ledger::BundleRecord& record) {
  validate_labels(labels);
  record.clear_labels();
  for (const auto& [key, value] : labels) {
    if (!value.empty()) record.add_labels(fmt::format("{}={}", key, value));
  }
}

bool has_labels(const ledger::BundleRecord& record, const Labels& labels) {
  if (labels.empty()) return true;
  Labels own_labels = get_labels(record);
  return std::ranges::all_of(labels, [&](const auto& label) { return own_labels[label.first] == label.second; });
}

}  // namespace stackbond
