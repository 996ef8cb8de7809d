#include "lab/deployment/configuration.h"

#include <fmt/ranges.h>

#include "lab/deployment/fabric.h"
#include "lab/time_dilation/time_dilation.h"
#include "ledger/etcd/member_tuning.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t server_monitoring_port = 4704;
constexpr uint16_t gateway_monitoring_port = 4705;
constexpr uint16_t etcd_client_port = 2379;
constexpr uint16_t etcd_peer_port = 2380;

size_t count_ledger_members(const DeploymentOptions& options) {
  return options.listed_hosts ? options.listed_hosts->ledger_members.size()
                              : list_ledger_hosts(options.servers.count).size();
}

std::string format_member_address(const DeploymentOptions& options, size_t member_index, uint16_t base_port) {
  if (options.listed_hosts) {
    return SocketAddress{options.listed_hosts->ledger_members.at(member_index), base_port}.to_string();
  }
  // Members that share a server use consecutive pairs of ports.
  const size_t server_count = options.servers.count;
  const IpAddress address = options.get_layout().list_ledger_members().at(member_index).get_address();
  return fmt::format("{}:{}", address.to_string(), base_port + (server_count < 3 ? 2 * member_index : 0));
}

// Go reads the kernel's clock without the C library, so etcd runs in real time, with longer timeouts.
std::string dilate_etcd_flag(std::string flag) {
  if (!flag.starts_with("--heartbeat-interval=") && !flag.starts_with("--election-timeout=")) return flag;
  const size_t value_position = flag.find('=') + 1;
  return flag.substr(0, value_position) + std::to_string(std::stoi(flag.substr(value_position)) * get_time_dilation());
}

std::string format_ledger_table(const DeploymentOptions& options) {
  return fmt::format("\n[ledger]\nendpoints = [\"{}\"]\n", fmt::join(list_ledger_endpoints(options), "\", \""));
}

std::string format_monitoring_table(const DeploymentOptions& options, FabricHost host) {
  if (options.listed_hosts) return {};
  const SocketAddress address{host.get_address(),
                              host.role == FabricHost::Role::server ? server_monitoring_port : gateway_monitoring_port};
  return fmt::format("\n[monitoring]\naddress = \"{}\"\ntoken_file = \"{}\"\n", address.to_string(),
                     monitoring_token_file_name);
}

std::string format_common_keys(const DeploymentOptions& options, FabricHost host) {
  const HostLayout layout = options.get_layout();
  const std::string zone = fmt::format("zone = \"zone-{}\"\n", layout.find_zone(host).value_or(0));
  return fmt::format("version = 1\nid = {}\nname = \"{}\"\ngroup_key_file = \"{}\"\n{}", host.index + 1,
                     host.get_name(), group_key_file_name, layout.zone_count > 1 ? zone : "");
}

std::string format_optional_server_keys(const ServerSettings& settings, size_t server_index) {
  std::string text;
  if (settings.max_channels) text += fmt::format("max_channels = {}\n", *settings.max_channels);
  if (settings.max_buffer_mib) text += fmt::format("max_buffer_mib = {}\n", *settings.max_buffer_mib);
  if (server_index < settings.seed_bids.size()) {
    text += fmt::format("seed_bid = \"{}\"\n", settings.seed_bids[server_index]);
  }
  return text;
}

std::string format_core_port_keys(const DeploymentOptions& options, size_t gateway_index) {
  if (options.core_port == CorePortKind::ip)
    return fmt::format("kind = \"ip\"\nrouters = [\"{}\"]\n", core_host.get_address().to_string());
  if (options.core_port == CorePortKind::tun) return fmt::format("kind = \"tun\"\ndevice = \"{}\"\n", core_device_name);
  const DatagramPath path = get_geneve_path(options, gateway_index);
  const std::string device = options.listed_hosts ? options.listed_hosts->core_device : "";
  return fmt::format("kind = \"geneve\"\nlocal_address = \"{}\"\nremote_address = \"{}\"\n{}", path.local.to_string(),
                     path.remote.to_string(), device.empty() ? "" : fmt::format("device = \"{}\"\n", device));
}

}  // namespace

IpAddress get_host_address(const DeploymentOptions& options, FabricHost host) {
  if (!options.listed_hosts) return host.get_address();
  const ListedHosts& hosts = *options.listed_hosts;
  return (host.role == FabricHost::Role::server ? hosts.servers : hosts.gateways).at(host.index);
}

SocketAddress get_server_address(const DeploymentOptions& options, size_t server_index, uint16_t base_port) {
  const IpAddress address = get_host_address(options, get_server_host(server_index));
  if (!options.listed_hosts) return {address, base_port};
  const auto earlier_count = std::ranges::count(std::span(options.listed_hosts->servers).first(server_index), address);
  return {address, static_cast<uint16_t>(base_port + 100 * earlier_count)};
}

SocketAddress get_management_address(const DeploymentOptions& options, FabricHost host) {
  if (host.role != FabricHost::Role::server)
    return {get_host_address(options, host), get_trunk_address(host.index).port};
  return get_server_address(options, host.index, get_control_address(host.index).port);
}

SocketAddress get_dialed_address(const DeploymentOptions& options, size_t server_index) {
  if (options.listed_hosts) return get_server_address(options, server_index, published_port);
  return get_published_address(options.servers.publication == Publication::dns ? server_index : 0);
}

DatagramPath get_geneve_path(const DeploymentOptions& options, size_t gateway_index) {
  if (!options.listed_hosts) return {get_gateway_geneve_address(gateway_index), get_core_geneve_address()};
  // The ports differ, so that a gateway and its core can share a host.
  const ListedHosts& hosts = *options.listed_hosts;
  return {{hosts.gateways.at(gateway_index), geneve_port},
          {hosts.cores[gateway_index % hosts.cores.size()], geneve_port + 1}};
}

std::vector<std::string> list_ledger_endpoints(const DeploymentOptions& options) {
  std::vector<std::string> endpoints(count_ledger_members(options));
  for (size_t index = 0; index < endpoints.size(); ++index) {
    endpoints[index] = format_member_address(options, index, etcd_client_port);
  }
  return endpoints;
}

std::vector<std::string> make_etcd_arguments(const DeploymentOptions& options, size_t member_index,
                                             const std::filesystem::path& data_directory) {
  std::vector<std::string> cluster(count_ledger_members(options));
  for (size_t index = 0; index < cluster.size(); ++index) {
    cluster[index] = fmt::format("etcd-{}=http://{}", index, format_member_address(options, index, etcd_peer_port));
  }
  const std::string client_url = "http://" + format_member_address(options, member_index, etcd_client_port);
  const std::string peer_url = "http://" + format_member_address(options, member_index, etcd_peer_port);
  std::vector<std::string> arguments{"etcd",
                                     fmt::format("--name=etcd-{}", member_index),
                                     "--data-dir=" + data_directory.string(),
                                     "--listen-client-urls=" + client_url,
                                     "--advertise-client-urls=" + client_url,
                                     "--listen-peer-urls=" + peer_url,
                                     "--initial-advertise-peer-urls=" + peer_url,
                                     fmt::format("--initial-cluster={}", fmt::join(cluster, ","))};
  for (const char* flag : etcd::member_flags) arguments.push_back(dilate_etcd_flag(flag));
  // Five members on one machine would each start a Go scheduler thread per CPU, and those spin between requests.
  if (!options.listed_hosts) arguments.insert(arguments.begin(), {"env", "GOMAXPROCS=2", "GOGC=400"});
  return arguments;
}

std::string format_server_config(const DeploymentOptions& options, size_t server_index) {
  const ServerSettings& settings = options.servers;
  const FabricHost host = get_server_host(server_index);
  return format_common_keys(options, host) +
         fmt::format(R"(identity_key_file = "{}"
published_addresses = ["{}"]
control_address = "{}"
tunnel_address = "{}"
workers = {}
max_bundles = {}
direct_return = {}
fabric_mtu = {}
)",
                     identity_key_file_name, get_dialed_address(options, server_index).to_string(),
                     get_management_address(options, host).to_string(),
                     get_server_address(options, server_index, tunnel_port).to_string(), settings.get_worker_count(),
                     settings.max_bundles, settings.is_direct_return_enabled, settings.fabric_mtu) +
         (options.namespace_prefix.empty() && !options.follows_server_routes()
              ? ""
              : "announce_device = \"sbannounce0\"\n") +
         format_optional_server_keys(settings, server_index) + format_monitoring_table(options, host) +
         format_ledger_table(options);
}

std::string format_gateway_config(const DeploymentOptions& options, size_t gateway_index) {
  const FabricHost host = get_gateway_host(gateway_index);
  return fmt::format("{}host = \"{}\"\nthreads = {}\ntrunk_address = \"{}\"\n{}{}{}\n[core_port]\n{}",
                     format_common_keys(options, host), host.get_name(), options.servers.gateway_thread_count,
                     get_management_address(options, host).to_string(),
                     options.listed_hosts ? "" : "announce_device = \"sbannounce0\"\n",
                     format_monitoring_table(options, host), format_ledger_table(options),
                     format_core_port_keys(options, gateway_index));
}

std::string format_ctl_config(const DeploymentOptions& options, const std::string& network_namespace) {
  return fmt::format("version = 1\ngroup_key_file = \"{}\"\nnetwork_namespace = \"{}\"\n{}", group_key_file_name,
                     network_namespace, format_ledger_table(options));
}

}  // namespace stackbond::lab
