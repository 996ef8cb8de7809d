#pragma once

// The log of a daemon. A message has the form "EVENT" or "EVENT: KEY=VALUE KEY=VALUE".

#include <spdlog/common.h>

#include <optional>
#include <string>

#include "base/config_file.h"

namespace stackbond {

enum class LogFormat { text, json };

// Returns a sink that writes one line per message to `descriptor`. Messages with the same level and event, digits
// aside, are limited to a burst of 50 and then 5 per second; the next line states how many were suppressed. Debug
// messages have no limit. If `descriptor` blocks, messages are queued, and then suppressed in the same way.
spdlog::sink_ptr create_log_sink(int descriptor, LogFormat format);

// Makes such a sink on standard error the default logger.
void start_logging(const std::string& program_name, LogFormat format, const std::string& default_level);

// Reads the optional key log_level. Throws ConfigError.
std::optional<std::string> read_log_level(const ConfigValue& root);
// Without `level`, restores the default level of start_logging(). Thread-safe.
void set_log_level(const std::optional<std::string>& level);

}  // namespace stackbond
