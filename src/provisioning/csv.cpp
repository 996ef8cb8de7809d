#include "provisioning/csv.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <csv.h>
#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <stdexcept>

namespace stackbond {
namespace {

bool starts_like_formula(std::string_view cell) { return cell.find_first_of("=+-@\t\r") == 0; }

// Collects what libcsv reports. Its callbacks only store, so that no exception crosses the C library.
struct RowCollector {
  CsvRow cells;
  std::vector<CsvRow> rows;

  static void add_cell(void* data, size_t size, void* collector) {
    const auto text = absl::StripAsciiWhitespace({static_cast<const char*>(data), size});
    std::string& cell = static_cast<RowCollector*>(collector)->cells.emplace_back(text);
    if (cell.starts_with('\'') && starts_like_formula(std::string_view(cell).substr(1))) cell.erase(0, 1);
  }

  static void end_row(int /*terminator*/, void* collector) {
    auto& self = *static_cast<RowCollector*>(collector);
    if (!std::ranges::all_of(self.cells, &std::string::empty)) self.rows.push_back(std::move(self.cells));
    self.cells.clear();
  }
};

// Returns the size of the first line with its terminator, which is LF, CRLF or CR.
size_t get_line_size(std::string_view text) {
  const size_t index = text.find_first_of("\r\n");
  if (index == std::string_view::npos) return text.size();
  return index + (text.substr(index).starts_with("\r\n") ? 2 : 1);
}

}  // namespace

void read_csv(std::istream& input, const std::string& name, char separator,
              const std::function<void(size_t line_number, const CsvRow&)>& handle_row) {
  const std::string content = (std::ostringstream() << input.rdbuf()).str();
  std::string_view text = content;
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const absl::Cleanup cleanup = [&parser] { csv_free(&parser); };
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  RowCollector collector;
  size_t line_number = 0;
  const auto throw_error = [&](const char* cause) {
    throw std::invalid_argument(fmt::format("{}:{}: {}", name, line_number, cause));
  };
  const auto pass_rows = [&] {
    for (const CsvRow& row : std::exchange(collector.rows, {})) handle_row(line_number, row);
  };
  while (!text.empty()) {
    const std::string_view line = text.substr(0, get_line_size(text));
    text.remove_prefix(line.size());
    ++line_number;
    if (line.find('\0') != std::string_view::npos) throw_error("the file is not UTF-8 text; save it as CSV UTF-8");
    if (csv_parse(&parser, line.data(), line.size(), RowCollector::add_cell, RowCollector::end_row, &collector) !=
        line.size()) {
      throw_error("a double quote is inside a cell; check the quoting and --separator");
    }
    pass_rows();
  }
  if (csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) != 0) {
    throw_error("the file ends inside a quoted cell");
  }
  pass_rows();
}

std::string format_csv_row(const CsvRow& row, char separator) {
  std::string line;
  for (const std::string& value : row) {
    const std::string cell = starts_like_formula(value) ? "'" + value : value;
    if (&value != &row.front()) line += separator;
    if (cell.find_first_of({separator, '"', '\r', '\n'}) == std::string::npos) {
      line += cell;
      continue;
    }
    std::string quoted(csv_write(nullptr, 0, cell.data(), cell.size()), '\0');
    csv_write(quoted.data(), quoted.size(), cell.data(), cell.size());
    line += quoted;
  }
  return line + '\n';
}

}  // namespace stackbond
