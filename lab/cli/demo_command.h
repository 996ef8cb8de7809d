#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/cli/demo_scenario.h"
#include "lab/cli/scenario_arguments.h"
#include "lab/deployment/network_namespace.h"
#include "lab/run/run_scenario.h"

namespace stackbond::lab {

inline int run_demo() {
  require_lab_privileges();
  const FileDescriptor directory = create_memory_file_system();
  const std::filesystem::path scenario_path = get_descriptor_path(directory) / "demo.toml";
  write_text_file(scenario_path, demo_scenario);
  fmt::print(stderr,
             "Sites with DSL, cellular and satellite channels join a real stack group and exchange traffic with the "
             "core.\nThe server that owns the most bundles is killed halfway. Then each promise is checked.\n\n");
  // Geneve shows the checker each packet's epoch.
  return publish_report(run_scenario({.scenario_path = scenario_path, .core_port = CorePortKind::geneve}), {});
}

inline void add_demo_command(CLI::App& app, int& exit_status) {
  app.add_subcommand("demo", "Run a small real deployment, kill an owner, and print the verdict on each promise")
      ->callback([&exit_status] { exit_status = run_demo(); });
}

}  // namespace stackbond::lab
