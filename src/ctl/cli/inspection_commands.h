#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

// What the command line offers to the commands that other files define.
struct CommandHost {
  // Adds a subcommand to `group` that runs `command` after parsing.
  std::function<CLI::App*(CLI::App& group, const char* name, const char* description,
                          const std::function<Report()>& command)>
      add_command;
  std::function<Context&()> connect_to_group;
  const std::string& config_path;
  const bool& prints_json;
};

// Adds status, top, capture, web, config check, and the subcommands of `show`.
void add_inspection_commands(CLI::App& app, CLI::App& show, const CommandHost& host);

}  // namespace stackbond::ctl
