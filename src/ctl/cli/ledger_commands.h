#pragma once

// The commands of `stackbondctl ledger`.

#include <filesystem>
#include <string>
#include <vector>

#include "operations/context.h"
#include "operations/report.h"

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

Report run_ledger_bootstrap(const GroupAccess& access);
Report run_ledger_status(const GroupAccess& access);
Report run_ledger_backup(const GroupAccess& access, std::filesystem::path path, bool is_monthly);
Report run_ledger_restore(const GroupAccess& access, const RestoreArguments& arguments);
Report run_ledger_confirm_restore(LedgerClient& client);
Report run_ledger_remove_member(const GroupAccess& access, const std::string& endpoint);
// Lets a removed member return.
Report run_ledger_add_member(const GroupAccess& access, const std::string& endpoint);
// Lets the members in the state waiting_for_peers vote. Throws std::runtime_error if there is none.
Report run_ledger_force_start(const GroupAccess& access);

}  // namespace stackbond::ctl
