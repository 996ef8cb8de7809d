#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/provisioning.h"

namespace stackbond::ctl {

// Adds --limit, --after, --profile and --label.
void add_page_options(CLI::App& command, SubscriberPage& page);

// Defines the subcommands and options of `group`. The one that is parsed stores its function in `command`.
void add_subscriber_commands(CLI::App& group, std::function<Report()>& command,
                             std::function<Context&()> connect_to_group);

CLI::Option* add_label_option(CLI::App& command, Labels& labels, const char* description);

}  // namespace stackbond::ctl
