#include "supervisor/daemon/supervisor_config.h"

#include <set>

#include "ledger/etcd/member_ports.h"
#include "net/config_values.h"

namespace stackbond::supervisor {

SupervisorConfig read_supervisor_config(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  const ConfigValue ledger = root.get("ledger");
  SupervisorConfig config{.endpoint = read_specific_address(root.get("endpoint")).to_string(),
                          .zone = read_zone_setting(root),
                          .ledger = read_etcd_options(ledger)};
  if (config.ledger.key_file.empty()) ledger.throw_error("missing keys ca_file, certificate_file and key_file");
  std::set<std::string> addresses;
  for (const ConfigValue& value : ledger.get("endpoints").to_array()) {
    try {
      for (const Port port : {Port::client, Port::peer, Port::supervisor, Port::staging}) {
        const std::string address = get_member_address(read_specific_address(value).to_string(), port);
        if (!addresses.insert(address).second) value.throw_error(address + " would be used by two members");
      }
    } catch (const std::invalid_argument& error) {
      value.throw_error(error.what());
    }
  }
  if (std::ranges::count(config.ledger.endpoints, config.endpoint) == 0) {
    root.get("endpoint").throw_error(config.endpoint + " is not in ledger.endpoints");
  }
  if (const auto value = root.find("data_directory")) config.data_directory = value->to_path();
  if (const auto value = root.find("etcd_program")) config.etcd_program = value->to_string();
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond::supervisor
