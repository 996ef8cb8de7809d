#include "lab/deployment/configuration.h"

#include <fmt/ranges.h>

#include "lab/deployment/fabric.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t tunnel_port = 4702;
constexpr uint16_t etcd_client_port = 2379;
constexpr uint16_t etcd_peer_port = 2380;

// Members that share a server use consecutive pairs of ports.
std::string format_member_address(size_t member_index, size_t server_count, uint16_t base_port) {
  const IpAddress address = get_server_host(list_ledger_hosts(server_count).at(member_index)).get_address();
  return fmt::format("{}:{}", address.to_string(), base_port + (server_count < 3 ? 2 * member_index : 0));
}

std::string format_ledger_table(const DeploymentOptions& options) {
  return fmt::format("\n[ledger]\nendpoints = [\"{}\"]\n",
                     fmt::join(list_ledger_endpoints(options.servers.count), "\", \""));
}

std::string format_common_keys(FabricHost host) {
  return fmt::format("version = 1\nid = {}\nname = \"{}\"\ngroup_key_file = \"{}\"\n", host.index + 1, host.get_name(),
                     group_key_file_name);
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

}  // namespace

std::vector<std::string> list_ledger_endpoints(size_t server_count) {
  std::vector<std::string> endpoints(list_ledger_hosts(server_count).size());
  for (size_t index = 0; index < endpoints.size(); ++index) {
    endpoints[index] = format_member_address(index, server_count, etcd_client_port);
  }
  return endpoints;
}

std::vector<std::string> make_etcd_arguments(size_t member_index, size_t server_count,
                                             const std::filesystem::path& data_directory) {
  std::vector<std::string> cluster(list_ledger_hosts(server_count).size());
  for (size_t index = 0; index < cluster.size(); ++index) {
    cluster[index] =
        fmt::format("etcd-{}=http://{}", index, format_member_address(index, server_count, etcd_peer_port));
  }
  const std::string client_url = "http://" + format_member_address(member_index, server_count, etcd_client_port);
  const std::string peer_url = "http://" + format_member_address(member_index, server_count, etcd_peer_port);
  // Five members on one machine would each start a Go scheduler thread per CPU, and those spin between requests.
  return {"env",
          "GOMAXPROCS=2",
          "etcd",
          fmt::format("--name=etcd-{}", member_index),
          "--data-dir=" + data_directory.string(),
          "--listen-client-urls=" + client_url,
          "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + peer_url,
          "--initial-advertise-peer-urls=" + peer_url,
          fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
          "--heartbeat-interval=25",
          "--election-timeout=200",
          "--pre-vote",
          "--backend-batch-limit=500",
          "--auto-compaction-mode=periodic",
          "--auto-compaction-retention=5m",
          "--logger=zap"};
}

std::string format_server_config(const DeploymentOptions& options, size_t server_index) {
  const ServerSettings& settings = options.servers;
  const FabricHost host = get_server_host(server_index);
  return format_common_keys(host) +
         fmt::format(R"(identity_key_file = "{}"
published_addresses = ["{}"]
control_address = "{}"
tunnel_address = "{}"
workers = {}
max_bundles = {}
direct_return = {}
fabric_mtu = {}
)",
                     identity_key_file_name,
                     get_published_address(settings.publication == Publication::dns ? server_index : 0).to_string(),
                     get_control_address(server_index).to_string(),
                     SocketAddress{host.get_address(), tunnel_port}.to_string(), settings.worker_count,
                     settings.max_bundles, settings.is_direct_return_enabled, settings.fabric_mtu) +
         format_optional_server_keys(settings, server_index) + format_ledger_table(options);
}

std::string format_gateway_config(const DeploymentOptions& options, size_t gateway_index) {
  const std::string core_port =
      options.core_port == CorePortKind::tun
          ? fmt::format("kind = \"tun\"\ndevice = \"{}\"\n", core_device_name)
          : fmt::format("kind = \"geneve\"\nlocal_address = \"{}\"\nremote_address = \"{}\"\n",
                        get_gateway_geneve_address(gateway_index).to_string(),
                        get_core_geneve_address(gateway_index).to_string());
  return fmt::format("{}trunk_address = \"{}\"\n{}\n[core_port]\n{}",
                     format_common_keys(get_gateway_host(gateway_index)), get_trunk_address(gateway_index).to_string(),
                     format_ledger_table(options), core_port);
}

std::string format_ctl_config(const DeploymentOptions& options, const std::string& network_namespace) {
  return fmt::format("version = 1\ngroup_key_file = \"{}\"\nnetwork_namespace = \"{}\"\n{}", group_key_file_name,
                     network_namespace, format_ledger_table(options));
}

}  // namespace stackbond::lab
