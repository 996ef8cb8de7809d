#pragma once

#include <functional>
#include <istream>
#include <string>
#include <vector>

namespace stackbond {

using CsvRow = std::vector<std::string>;

// Calls `handle_row` with each row that has a non-empty cell, and with the line on which the row ends. Cells have no
// surrounding white space. A UTF-8 byte order mark is skipped. Throws std::invalid_argument, starting with `name` and
// the line, if the text is not CSV.
void read_csv(std::istream& input, const std::string& name, char separator,
              const std::function<void(size_t line_number, const CsvRow&)>& handle_row);

// Returns one line. A cell that a spreadsheet would take for a formula gets a leading apostrophe, which read_csv()
// removes.
std::string format_csv_row(const CsvRow& row, char separator);

}  // namespace stackbond
