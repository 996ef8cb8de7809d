#pragma once

// The CSV form of the subscribers. docs/subscribers.md lists the columns.

#include <istream>
#include <string>
#include <vector>

#include "provisioning/provisioning.h"

namespace stackbond {

struct CsvOptions {
  // Without one, it is that of the header row.
  std::optional<char> separator;
  // Columns of the file that are not settings.
  std::vector<std::string> ignored_columns;
};

// Throws std::invalid_argument with `name`, the line and the cause of the first errors.
std::vector<SubscriberChange> read_subscriber_csv(std::istream& input, const std::string& name,
                                                  const CsvOptions& options);
std::string format_subscriber_csv(const std::vector<Subscriber>& subscribers, char separator);

}  // namespace stackbond
