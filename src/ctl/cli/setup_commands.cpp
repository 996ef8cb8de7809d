#include "ctl/cli/setup_commands.h"

#include <fmt/ranges.h>

#include "base/bounded_file.h"
#include "ctl/cli/config_check.h"
#include "ctl/setup/group_files.h"
#include "ctl/setup/secrets_backup.h"
#include "net/files.h"

namespace stackbond::ctl {
namespace {

constexpr const char* secrets_backup_name = "secrets.backup";

// The plan's settings may name a file that only the host has, so an error is a warning.
void check_written_config(const std::filesystem::path& path, std::vector<std::string>& warnings) {
  try {
    run_config_check(path, "");
  } catch (const ConfigError& error) {
    warnings.emplace_back(error.what());
  }
}

void save_secrets(const GroupPlan& plan, const std::filesystem::path& plan_path,
                  const std::filesystem::path& output_directory, const std::string& passphrase) {
  SecretFiles files = read_secret_files(output_directory);
  files["group.toml"] = read_whole_file(plan_path);
  if (plan.radius) files["radius.secret"] = plan.radius->secret + '\n';
  write_file_atomically(output_directory / secrets_backup_name, encrypt_secrets(files, passphrase));
}

void warn_of_outdated_secrets(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory,
                              std::vector<std::string>& warnings) {
  const std::filesystem::path path = output_directory / secrets_backup_name;
  if (!exists(path)) return;
  auto change_time = last_write_time(plan_path);
  for (const auto& entry : std::filesystem::directory_iterator(output_directory / "secrets"))
    change_time = std::max(change_time, entry.last_write_time());
  if (change_time > last_write_time(path))
    warnings.push_back(path.string() +
                       " is older than the plan or a key: run `init` with --passphrase-file, and copy it again");
}

}  // namespace

Report run_init(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory,
                const std::filesystem::path& passphrase_path) {
  const GroupPlan plan = read_group_plan(ConfigFile(plan_path));
  const std::string passphrase = passphrase_path.empty() ? "" : read_passphrase(passphrase_path);
  // Nobody would type these bytes again after the file is lost.
  if (passphrase.starts_with("\xef\xbb\xbf") || passphrase.find('\0') != std::string::npos) {
    throw std::invalid_argument(
        fmt::format("{} has a byte order mark or is UTF-16: save it as plain UTF-8", passphrase_path.string()));
  }
  write_group_files(plan, output_directory);
  Json rows = Json::array();
  std::vector<std::string> warnings;
  if (passphrase.empty()) {
    warn_of_outdated_secrets(plan_path, output_directory, warnings);
  } else {
    save_secrets(plan, plan_path, output_directory, passphrase);
  }
  for (const HostPlan& host : plan.hosts) {
    const std::filesystem::path directory = output_directory / "hosts" / host.name;
    if (host.is_server) check_written_config(directory / "server.toml", warnings);
    if (host.is_gateway) check_written_config(directory / "gateway.toml", warnings);
    rows.push_back({{"host", host.name},
                    {"directory", directory.string()},
                    {"services", fmt::format("{}", fmt::join(list_host_services(host), " "))}});
  }
  Report report{{{"hosts", rows}}, format_table(rows, {"host", "directory", "services"}), std::move(warnings)};
  if (const std::optional<ZoneInventory> inventory = count_zone_hosts(plan)) {
    const std::vector<std::string> risks = list_zone_risks(*inventory);
    report.json["zones"] = {{"risks", risks}};
    report.text += '\n' + format_zone_verdict(risks);
  }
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

Report run_secrets_restore(const std::filesystem::path& path, const std::filesystem::path& output_directory,
                           const std::filesystem::path& passphrase_path) {
  constexpr size_t max_file_size = 16 * max_config_file_size;
  const SecretFiles files = decrypt_secrets(read_bounded_file(path, max_file_size), read_passphrase(passphrase_path));
  write_secret_files(files, output_directory);
  Json rows = Json::array();
  for (const auto& [name, content] : files) rows.push_back({{"path", (output_directory / name).string()}});
  return {{{"files", rows}}, format_table(rows, {"path"})};
}

}  // namespace stackbond::ctl
