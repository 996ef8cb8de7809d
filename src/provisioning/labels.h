#pragma once

// An operator's notes on a subscriber, such as region=north. Bad input throws std::invalid_argument.

#include <map>
#include <string>

#include "ledger/records.pb.h"

namespace stackbond {

// By key. In a change, an empty value removes its label.
using Labels = std::map<std::string, std::string>;

// Adds the label "KEY=VALUE" or "KEY=", without the white space around either part.
void parse_label(const std::string& text, Labels& labels);
// Labels are separated by semicolons.
Labels parse_label_list(const std::string& text);
void validate_labels(const Labels& labels);

Labels get_labels(const ledger::BundleRecord& record);
// Omits the empty values.
void set_labels(const Labels& labels, ledger::BundleRecord& record);
// An empty value matches a record without that label.
bool has_labels(const ledger::BundleRecord& record, const Labels& labels);

}  // namespace stackbond
