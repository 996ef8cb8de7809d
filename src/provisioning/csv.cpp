#include "provisioning/csv.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <csv.h>
#include <fmt/core.h>
#include <iconv.h>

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

// Returns UTF-8 without a byte order mark.
std::string read_csv_text(std::istream& input, const std::string& name) {
  std::string content = (std::ostringstream() << input.rdbuf()).str();
  if (content.starts_with("\xef\xbb\xbf")) return content.erase(0, 3);
  if (!content.starts_with("\xff\xfe") && !content.starts_with("\xfe\xff")) return content;
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  const absl::Cleanup cleanup = [converter] { iconv_close(converter); };
  std::string text(content.size() / 2 * 3, '\0');
  char* source = content.data();
  char* destination = text.data();
  size_t source_size = content.size();
  size_t free_size = text.size();
  iconv(converter, &source, &source_size, &destination, &free_size);
  if (source_size > 0) throw std::invalid_argument(name + ": the file is no valid UTF-16; save it as CSV UTF-8");
  text.resize(text.size() - free_size);
  return text;
}

// `line_number` is that of the line before `text`.
void parse_csv_text(std::string_view text, const std::string& name, size_t line_number, char separator,
                    const RowHandler& handle_row) {
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const absl::Cleanup cleanup = [&parser] { csv_free(&parser); };
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  RowCollector collector;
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

// Returns no cell for a line that is empty, or is no CSV with this separator.
CsvRow split_csv_line(std::string_view line, char separator) {
  CsvRow cells;
  try {
    parse_csv_text(line, "", 0, separator, [&](size_t, const CsvRow& row) { cells = row; });
  } catch (const std::invalid_argument&) {
    cells.clear();
  }
  return cells;
}

struct TableStart {
  size_t offset = 0;
  size_t skipped_line_count = 0;
  char separator = ',';
};

// A title has one cell with text. Without a header row, the table starts with `text`.
TableStart find_table_start(std::string_view text, std::string_view separators,
                            const std::function<bool(const CsvRow&)>& is_header) {
  constexpr size_t max_title_line_count = 16;
  const TableStart default_start{.separator = separators.front()};
  std::vector<std::string_view> titles;
  for (size_t offset = 0; offset < text.size() && titles.size() < max_title_line_count;) {
    const std::string_view line = text.substr(offset, get_line_size(text.substr(offset)));
    TableStart start{offset, titles.size()};
    size_t cell_count = 0;
    for (const char separator : separators) {
      const CsvRow row = split_csv_line(line, separator);
      if (row.size() <= cell_count || !is_header(row)) continue;
      cell_count = row.size();
      start.separator = separator;
    }
    const auto is_title = [&](std::string_view title) {
      return std::ranges::count(split_csv_line(title, start.separator), false, &std::string::empty) <= 1;
    };
    if (cell_count > 0) return std::ranges::all_of(titles, is_title) ? start : TableStart{.separator = start.separator};
    offset += titles.emplace_back(line).size();
  }
  return default_start;
}

}  // namespace

void read_csv(std::istream& input, const std::string& name, char separator, const RowHandler& handle_row) {
  parse_csv_text(read_csv_text(input, name), name, 0, separator, handle_row);
}

void read_csv_table(std::istream& input, const std::string& name, std::optional<char> separator,
                    const std::function<bool(const CsvRow&)>& is_header, const RowHandler& handle_row) {
  const std::string text = read_csv_text(input, name);
  const TableStart start = find_table_start(text, separator ? std::string(1, *separator) : ",;\t|", is_header);
  parse_csv_text(std::string_view(text).substr(start.offset), name, start.skipped_line_count, start.separator,
                 handle_row);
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
