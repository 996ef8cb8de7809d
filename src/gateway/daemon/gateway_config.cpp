#include "gateway/daemon/gateway_config.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/host_prefix.h"
#include "net/config_values.h"

namespace stackbond {
namespace {

constexpr size_t max_router_count = 4;
constexpr size_t max_private_prefix_count = 1024;

IpLinkConfig read_ip_link(const ConfigValue& table) {
  IpLinkConfig config;
  for (const ConfigValue& value : table.get("routers").to_array(1, max_router_count)) {
    const IpAddress address = value.to_ip_address();
    if (address.get_word(0) >> 54 == 0xfe80 >> 6)
      value.throw_error("expected an address that is not link-local, got " + address.to_string());
    config.routers.push_back(address);
  }
  return config;
}

GeneveLinkConfig read_geneve_link(const ConfigValue& table) {
  const ConfigValue remote = table.get("remote_address");
  GeneveLinkConfig config{read_specific_address(table.get("local_address")), read_specific_address(remote)};
  if (config.local_address.address.is_ipv4() != config.remote_address.address.is_ipv4()) {
    remote.throw_error("expected the address family of local_address, got " + config.remote_address.to_string());
  }
  if (const auto device = table.find("device")) config.device = read_interface_name(*device);
  // Configuration version 1 has this key. Every port has a ring.
  if (const auto value = table.find("receive_ring")) std::ignore = value->to_bool();
  return config;
}

std::vector<Ipv6Link> read_ipv6_links(const ConfigValue& array, const CorePortConfig& config) {
  const auto read_address = [](const ConfigValue& value) {
    if (value.to_ip_address().is_ipv4()) value.throw_error("expected an IPv6 address, got " + value.to_string());
    return value.to_ip_address();
  };
  const auto* ip_link = std::get_if<IpLinkConfig>(&config.link);
  const size_t router_count = ip_link != nullptr ? ip_link->routers.size() : 1;
  std::vector<Ipv6Link> links;
  for (const ConfigValue& table : array.to_array(router_count, router_count))
    links.push_back({read_address(table.get("address")), read_address(table.get("router_address"))});
  return links;
}

CorePortConfig read_core_port(const ConfigValue& root, const GatewayConfig& gateway) {
  enum class Kind : uint8_t { ip, tun, geneve };
  const ConfigValue table = root.get("core_port");
  CorePortConfig config;
  switch (table.get("kind").to_choice<Kind>({"ip", "tun", "geneve"})) {
    case Kind::ip:
      config.link = read_ip_link(table);
      break;
    case Kind::tun:
      config.link = TunLinkConfig{read_interface_name(table.get("device"))};
      break;
    case Kind::geneve:
      config.link = read_geneve_link(table);
      break;
  }
  if (const auto array = table.find("ipv6_links")) config.ipv6_links = read_ipv6_links(*array, config);
  if (const auto prefixes = root.find("private_prefixes")) {
    for (const ConfigValue& value : prefixes->to_array(0, max_private_prefix_count))
      config.private_prefixes.push_back(read_route_prefix(value));
  }
  config.private_hosts.push_back(gateway.options.trunk_address.address.to_string());
  for (const std::string& endpoint : gateway.ledger.endpoints) {
    if (const auto address = HostAndPort::parse(endpoint)) config.private_hosts.push_back(address->host);
  }
  return config;
}

std::vector<IpPrefix> list_group_prefixes(const CorePortConfig& config) {
  std::vector<IpPrefix> prefixes = config.private_prefixes;
  if (const auto* link = std::get_if<IpLinkConfig>(&config.link))
    std::ranges::transform(link->routers, std::back_inserter(prefixes), make_host_prefix);
  if (const auto* link = std::get_if<GeneveLinkConfig>(&config.link)) {
    for (const SocketAddress& end : {link->local_address, link->remote_address})
      prefixes.push_back(make_host_prefix(end.address));
  }
  for (const Ipv6Link& link : config.ipv6_links)
    prefixes.insert(prefixes.end(), {make_host_prefix(link.local_address), make_host_prefix(link.router_address)});
  return prefixes;
}

uint32_t read_thread_count(const ConfigValue& value, const GatewayOptions& options) {
  const auto count = value.to_integer<uint32_t>(1, max_gateway_thread_count);
  const uint32_t last_port = options.trunk_address.port + thread_port_offset + count - 1;
  if (count > 1 && last_port > UINT16_MAX) {
    value.throw_error(fmt::format("the last thread needs the port {}: lower the port of trunk_address", last_port));
  }
  return count;
}

}  // namespace

GatewayConfig read_gateway_config(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  GatewayConfig config;
  config.options.gateway_id = GatewayId{root.get("id").to_integer<uint16_t>(1)};
  config.options.name = read_process_name(root.get("name"));
  config.options.group_key = read_configured_keyring(root.get("group_key_file"));
  config.group_key_path = root.get("group_key_file").to_path();
  config.options.trunk_address = read_specific_address(root.get("trunk_address"));
  config.options.host = read_host_setting(root);
  config.options.zone = read_zone_setting(root);
  if (const auto value = root.find("threads")) config.options.thread_count = read_thread_count(*value, config.options);
  config.ledger = read_etcd_options(root.get("ledger"));
  // Each thread is a client, and a takeover starts twice as long after a failure as an eviction does.
  config.ledger.probe_interval *= 2;
  config.core_port = read_core_port(root, config);
  if (const auto value = root.find("max_subscribers"))
    config.options.max_bundle_count = value->to_integer<uint32_t>(1, max_gateway_bundle_count);
  config.core_port.max_bundle_count = config.options.max_bundle_count;
  config.options.group_prefixes = list_group_prefixes(config.core_port);
  if (const auto value = root.find("announce_device")) config.announce_device = read_interface_name(*value);
  config.bird = read_bird_options(root);
  config.core_port.bird_socket_path = config.bird.socket_path;
  config.monitoring = read_monitoring_config(root);
  config.file = file;
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond
