#include "ctl/cli/setup_commands.h"

#include <fmt/ranges.h>

#include "ctl/cli/config_check.h"
#include "ctl/setup/group_files.h"

namespace stackbond::ctl {
namespace {

// The plan's settings may name a file that only the host has, so an error is a warning.
void check_written_config(const std::filesystem::path& path, std::vector<std::string>& warnings) {
  try {
    run_config_check(path, "");
  } catch (const ConfigError& error) {
    warnings.emplace_back(error.what());
  }
}

}  // namespace

Report run_init(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory) {
  const GroupPlan plan = read_group_plan(ConfigFile(plan_path));
  write_group_files(plan, output_directory);
  Json rows = Json::array();
  std::vector<std::string> warnings;
  for (const HostPlan& host : plan.hosts) {
    const std::filesystem::path directory = output_directory / "hosts" / host.name;
    if (host.is_server) check_written_config(directory / "server.toml", warnings);
    if (host.is_gateway) check_written_config(directory / "gateway.toml", warnings);
    rows.push_back({{"host", host.name},
                    {"directory", directory.string()},
                    {"services", fmt::format("{}", fmt::join(list_host_services(host), " "))}});
  }
  Report report{{{"hosts", rows}}, format_table(rows, {"host", "directory", "services"}), std::move(warnings)};
  if (!plan.bgp) return report;
  Json& routers = report.json["routers"];
  for (const RouterPlan& router : plan.bgp->routers) {
    const std::string address = router.address.to_string();
    routers.push_back({{"router", address}, {"directory", (output_directory / "routers" / address).string()}});
  }
  report.text += '\n' + format_table(routers, {"router", "directory"});
  if (const std::string keys = format_missing_ipv6_keys(plan); !keys.empty()) {
    report.warnings.push_back(
        "a BGP session that starts before its link has an IPv6 address carries no IPv6 route, unless the plan has "
        "these keys: " +
        keys);
  }
  return report;
}

}  // namespace stackbond::ctl
