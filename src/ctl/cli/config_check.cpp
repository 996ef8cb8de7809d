#include "ctl/cli/config_check.h"

#include <fmt/core.h>

#include "agent/daemon/agent_config.h"
#include "ctl/setup/group_plan.h"
#include "gateway/daemon/gateway_config.h"
#include "operations/context.h"
#include "provisioning/radius_config.h"
#include "server/daemon/server_config.h"
#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::ctl {
namespace {

struct ConfigKind {
  std::string name;
  // No other kind of file has one of these keys.
  std::vector<std::string> distinctive_keys;
  std::function<void(const ConfigFile&)> validate_file;
};

// The last kind is that of a file without a distinctive key.
const std::vector<ConfigKind> config_kinds{
    {"server", {"published_addresses", "control_address", "tunnel_address"}, read_server_config},
    {"gateway", {"trunk_address", "core_port"}, read_gateway_config},
    {"agent", {"subscriber_id", "private_key_file", "channels"}, read_agent_config},
    {"ledger", {"endpoint", "data_directory"}, supervisor::read_supervisor_config},
    {"radius", {"authorization_servers", "accounting_servers", "nas_address"}, radius::read_config},
    {"plan", {"hosts", "published_address"}, read_group_plan},
    {"ctl", {}, [](const ConfigFile& file) { read_config(file.get_path()); }}};

const ConfigKind& select_kind(const ConfigFile& file, const std::string& name) {
  const auto has_key = [&file](const std::string& key) { return file.get_root().find(key).has_value(); };
  return *std::find_if(config_kinds.begin(), config_kinds.end() - 1, [&](const ConfigKind& kind) {
    return name.empty() ? std::ranges::any_of(kind.distinctive_keys, has_key) : kind.name == name;
  });
}

}  // namespace

std::vector<std::string> list_config_kinds() {
  std::vector<std::string> names;
  for (const ConfigKind& kind : config_kinds) names.push_back(kind.name);
  return names;
}

Report run_config_check(const std::filesystem::path& path, const std::string& kind_name) {
  const ConfigFile file(path);
  const ConfigKind& kind = select_kind(file, kind_name);
  kind.validate_file(file);
  return {{{"path", path.string()}, {"kind", kind.name}},
          fmt::format("{} is a valid {} configuration\n", path.string(), kind.name)};
}

}  // namespace stackbond::ctl
