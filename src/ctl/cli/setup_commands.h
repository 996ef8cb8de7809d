#pragma once

// The commands `init` and `ledger`.

#include <filesystem>
#include <string>
#include <vector>

#include "ctl/cli/context.h"
#include "ctl/cli/report.h"

namespace stackbond::ctl {

// For the commands that work without a ledger to connect to.
struct GroupAccess {
  Config config;
  Duration ledger_timeout;
  Duration query_timeout;
};

struct RestoreArguments {
  std::string path;
  std::vector<std::string> stopped_hosts;
  std::vector<std::string> extra_addresses;
};

Report run_init(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory);

Report run_ledger_bootstrap(const GroupAccess& access);
Report run_ledger_status(const GroupAccess& access);
Report run_ledger_backup(Context& context, const std::filesystem::path& path);
Report run_ledger_restore(const GroupAccess& access, const RestoreArguments& arguments);
Report run_ledger_remove_member(const GroupAccess& access, const std::string& endpoint);

}  // namespace stackbond::ctl
