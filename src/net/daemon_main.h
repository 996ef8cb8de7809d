#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/config_file.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace stackbond {

// Runs until `termination_descriptor` is readable.
using DaemonFunction = std::function<void(int termination_descriptor)>;

struct DaemonProgram {
  std::string name;
  std::string description;
  // Validates the file, changes nothing, and returns the daemon that the file describes.
  std::function<DaemonFunction(const ConfigFile&)> load_config;
  // If set, the program has the command `status [DEVICE] [--json]`, which prints the result.
  std::function<std::string(const std::optional<std::string>& device, bool is_json)> query_status;
  // May add further commands, whose callbacks run during the parsing.
  std::function<void(CLI::App&)> add_commands;
};

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

// The main function of a daemon: flags, logging, signals and error reports. Returns 0 after SIGTERM or SIGINT, 1 after
// a failure at run time, and 2 for a wrong flag or configuration file.
int run_daemon_main(int argument_count, char** arguments, const DaemonProgram& program);

}  // namespace stackbond
