#pragma once

#include <functional>
#include <istream>
#include <optional>
#include <string>
#include <vector>

namespace stackbond {

using CsvRow = std::vector<std::string>;

using RowHandler = std::function<void(size_t line_number, const CsvRow&)>;

// Calls `handle_row` with each row that has a non-empty cell, and with the line on which the row ends. Cells have no
// surrounding white space. The text is UTF-8, or UTF-16 with a byte order mark. Throws std::invalid_argument, starting
// with `name` and the line, if it is not CSV.
void read_csv(std::istream& input, const std::string& name, char separator, const RowHandler& handle_row);

// Like read_csv(), but it skips titles before the header row, and a spreadsheet's line "sep=". Without a `separator`,
// it takes the usual one that divides the header row into the most cells.
void read_csv_table(std::istream& input, const std::string& name, std::optional<char> separator,
                    const std::function<bool(const CsvRow&)>& is_header, const RowHandler& handle_row);

// Returns one line. A cell that a spreadsheet would take for a formula gets a leading apostrophe, which read_csv()
// removes.
std::string format_csv_row(const CsvRow& row, char separator);

}  // namespace stackbond
