#include "provisioning/subscriber_csv.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "provisioning/coa_override.h"
#include "provisioning/csv.h"
#include "provisioning/error_list.h"
#include "provisioning/profiles.h"

namespace stackbond {
namespace {

struct Column {
  std::string_view name;
  // Null for a column that only an import has.
  std::string (*format_cell)(const Subscriber&);
  // Null for a column that only the export has.
  void (*parse_cell)(const std::string&, SubscriberChange&);
};

// parse_rate() refuses three decimals.
std::string format_rate(uint32_t kbps) {
  if (kbps % 10 != 0) return fmt::format("{}k", kbps);
  return kbps == 0 ? "" : fmt::format("{}", kbps / 1000.0);
}

uint32_t parse_optional_rate(const std::string& cell) { return cell.empty() ? 0 : parse_rate(cell); }

std::optional<Key> parse_optional_key(const std::string& cell) {
  return cell.empty() ? std::nullopt : std::optional(parse_public_key(cell));
}

bool parse_flag(const std::string& cell) {
  bool value = false;
  if (cell.empty() || absl::SimpleAtob(cell, &value)) return value;
  throw std::invalid_argument(fmt::format("invalid value {}: expected yes or no", quote_input(cell)));
}

constexpr std::array<Column, 13> columns{{
    {"name", [](const Subscriber& row) { return row.record.name(); },
     [](const std::string& cell, SubscriberChange& change) { change.name = cell; }},
    {"id", [](const Subscriber& row) { return std::to_string(to_underlying(row.id)); }, nullptr},
    {"public_key", [](const Subscriber& row) { return absl::Base64Escape(row.record.public_key()); },
     [](const std::string& cell, SubscriberChange& change) { change.public_key = parse_optional_key(cell); }},
    {"next_public_key", [](const Subscriber& row) { return absl::Base64Escape(row.record.next_public_key()); },
     [](const std::string& cell, SubscriberChange& change) { change.next_public_key = parse_optional_key(cell); }},
    {"address",
     [](const Subscriber& row) {
       return row.record.ipv4_address() == 0 ? "" : IpAddress::from_ipv4(row.record.ipv4_address()).to_string();
     },
     [](const std::string& cell, SubscriberChange& change) {
       if (!cell.empty()) change.ipv4_address = parse_ipv4_address(cell);
     }},
    {"routed_prefixes",
     [](const Subscriber& row) { return fmt::format("{}", fmt::join(row.record.routed_prefixes(), " ")); },
     [](const std::string& cell, SubscriberChange& change) { change.routed_prefixes = parse_prefix_list(cell); }},
    {"down_mbps", [](const Subscriber& row) { return format_rate(row.record.down_rate_kbps()); },
     [](const std::string& cell, SubscriberChange& change) { change.down_rate_kbps = parse_optional_rate(cell); }},
    {"up_mbps", [](const Subscriber& row) { return format_rate(row.record.up_rate_kbps()); },
     [](const std::string& cell, SubscriberChange& change) { change.up_rate_kbps = parse_optional_rate(cell); }},
    {"suspended", [](const Subscriber& row) { return std::string(row.record.is_suspended() ? "yes" : "no"); },
     [](const std::string& cell, SubscriberChange& change) { change.is_suspended = parse_flag(cell); }},
    {"profile", [](const Subscriber& row) { return row.record.profile(); },
     [](const std::string& cell, SubscriberChange& change) { change.profile = parse_profile_name(cell); }},
    {"labels", [](const Subscriber& row) { return fmt::format("{}", fmt::join(row.record.labels(), ";")); },
     [](const std::string& cell, SubscriberChange& change) {
       change.labels = parse_label_list(cell);
       change.replaces_labels = true;
     }},
    {"restricted", [](const Subscriber& row) { return std::string(row.record.is_restricted() ? "yes" : "no"); },
     [](const std::string& cell, SubscriberChange& change) { change.is_restricted = parse_flag(cell); }},
    {"pool", nullptr,
     [](const std::string& cell, SubscriberChange& change) {
       if (!cell.empty()) change.pool = cell;
     }},
}};

std::string normalize_heading(const std::string& heading) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(heading), {{" ", "_"}, {"-", "_"}});
}

CsvRow list_column_names(bool is_export) {
  CsvRow names;
  for (const Column& column : columns) {
    if (!is_export || column.format_cell != nullptr) names.emplace_back(column.name);
  }
  return names;
}

bool is_header_row(const CsvRow& row) { return std::ranges::count(row, "name", normalize_heading) > 0; }

// Turns rows into changes by the columns of the header row.
class RowParser {
 public:
  RowParser(CsvRow header, const CsvOptions& options) : header_(std::move(header)) {
    if (!is_header_row(header_)) {
      const std::string separator = options.separator ? " and the separator " + quote_input({*options.separator}) : "";
      throw std::invalid_argument(fmt::format(R"(expected a header row with the column "name"{}, got {})", separator,
                                              quote_input(header_.front())));
    }
    for (const std::string& heading : header_) columns_.push_back(find_column(heading, options));
  }

  [[nodiscard]] SubscriberChange parse_row(const CsvRow& row) const {
    for (size_t index = 0; index < std::max(row.size(), header_.size()); ++index) {
      const bool has_heading = index < header_.size() && !header_[index].empty();
      if (has_heading && index >= row.size()) {
        throw std::invalid_argument(fmt::format("the row ends before the column {}", quote_input(header_[index])));
      }
      if (!has_heading && index < row.size() && !row[index].empty()) {
        throw std::invalid_argument(fmt::format("cell {} is in a column without a heading", index + 1));
      }
    }
    SubscriberChange change{.is_imported = true};
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index] != nullptr) parse_cell(*columns_[index], row[index], change);
    }
    // A mistyped name in a file that only changes settings, or a row of totals, adds no subscriber.
    change.may_lack_key = change.ipv4_address || change.pool;
    validate_change(change);
    return change;
  }

 private:
  // Returns null for a column that is not read.
  [[nodiscard]] const Column* find_column(const std::string& heading, const CsvOptions& options) const {
    const std::string name = normalize_heading(heading);
    if (name.empty() || std::ranges::count(options.ignored_columns, name, normalize_heading) > 0) return nullptr;
    const auto* column = std::ranges::find(columns, name, &Column::name);
    if (column == columns.end()) {
      throw std::invalid_argument(fmt::format("unknown column {}: expected {}; --ignore-column skips it",
                                              quote_input(heading),
                                              fmt::join(list_column_names(/*is_export=*/false), ", ")));
    }
    if (std::ranges::count(columns_, column) > 0) {
      throw std::invalid_argument(fmt::format("the column {} appears twice", name));
    }
    return column->parse_cell == nullptr ? nullptr : column;
  }

  static void parse_cell(const Column& column, const std::string& cell, SubscriberChange& change) {
    try {
      column.parse_cell(cell, change);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("column {}: {}", column.name, error.what()));
    }
  }

  CsvRow header_;
  std::vector<const Column*> columns_;
};

}  // namespace

std::vector<SubscriberChange> read_subscriber_csv(std::istream& input, const std::string& name,
                                                  const CsvOptions& options) {
  std::vector<SubscriberChange> changes;
  std::optional<RowParser> parser;
  ErrorList errors;
  read_csv_table(input, name, options.separator, is_header_row, [&](size_t line_number, const CsvRow& row) {
    const std::string origin = fmt::format("{}:{}", name, line_number);
    if (parser) return errors.run_check(origin, [&] { changes.emplace_back(parser->parse_row(row)).origin = origin; });
    errors.run_check(origin, [&] { parser.emplace(row, options); });
    errors.throw_if_any<std::invalid_argument>();
  });
  if (!parser) throw std::invalid_argument(fmt::format("{}: the file has no header row", name));
  errors.throw_if_any<std::invalid_argument>();
  return changes;
}

std::string format_subscriber_csv(const std::vector<Subscriber>& subscribers, char separator) {
  std::string text = format_csv_row(list_column_names(/*is_export=*/true), separator);
  for (const Subscriber& subscriber : subscribers) {
    const Subscriber exported{subscriber.id, revert_coa_settings(subscriber.record)};
    CsvRow row;
    for (const Column& column : columns) {
      if (column.format_cell != nullptr) row.push_back(column.format_cell(exported));
    }
    text += format_csv_row(row, separator);
  }
  return text;
}

}  // namespace stackbond
