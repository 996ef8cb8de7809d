#include "lab/hosts/host_run.h"

#include <fmt/format.h>
#include <netdb.h>

#include <boost/endian/conversion.hpp>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/files.h"
#include "net/config_values.h"
#include "net/files.h"
#include "net/native_address.h"

namespace stackbond::lab {
namespace {

constexpr size_t max_host_count = 10'000;
// Keeps the ports of the servers below those of Geneve.
constexpr size_t max_servers_per_host = 12;
// Each gateway has one byte of the IPv6 pools.
constexpr size_t max_listed_gateway_count = 256;
constexpr size_t ip_destination_offset = 16;

IpAddress resolve_host(const ConfigValue& value) {
  const std::string name = value.to_string();
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* result = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &result); error != 0) {
    value.throw_error(fmt::format("cannot resolve '{}' to an IPv4 address: {}", name, gai_strerror(error)));
  }
  const IpAddress address = from_native_address(result->ai_addr).address;
  freeaddrinfo(result);
  return address;
}

std::vector<IpAddress> resolve_hosts(const ConfigValue& list, size_t min_count, size_t max_count,
                                     size_t max_repeat_count = 1) {
  std::vector<IpAddress> addresses;
  for (const ConfigValue& value : list.to_array(min_count, max_count)) {
    const IpAddress address = resolve_host(value);
    if (std::cmp_greater_equal(std::ranges::count(addresses, address), max_repeat_count)) {
      value.throw_error(
          fmt::format("{} can run at most {} of this role's processes", address.to_string(), max_repeat_count));
    }
    addresses.push_back(address);
  }
  return addresses;
}

void read_cores(const ConfigValue& root, ListedHosts& hosts) {
  const auto cores = root.find("cores");
  hosts.cores = cores ? resolve_hosts(*cores, 1, hosts.gateways.size()) : hosts.gateways;
  if (hosts.cores.size() != 1 && hosts.cores.size() != hosts.gateways.size()) {
    root.get("cores").throw_error(fmt::format("expected 1 host, or {} for as many gateways", hosts.gateways.size()));
  }
  const auto device = root.find("core_device");
  if (!device) return;
  if (hosts.cores.size() != 1) device->throw_error("needs cores with 1 host, which follows the takeovers");
  hosts.core_device = read_interface_name(*device);
}

void read_host_list(HostRun& run) {
  const ConfigFile file(run.options.host_list_path);
  const ConfigValue root = file.get_root();
  ServerSettings& settings = run.plan.scenario.servers;
  run.group_key = read_configured_key(root.get("group_key_file"));
  run.identity = KeyPair::from_private_key(read_configured_key(root.get("identity_key_file")));
  const auto mtu = root.find("mtu");
  settings.fabric_mtu = mtu ? mtu->to_integer<size_t>(1500, 65535) : 1500;

  ListedHosts hosts{.ledger_members = resolve_hosts(root.get("ledger"), 1, 7),
                    .servers = resolve_hosts(root.get("servers"), 1, max_host_count, max_servers_per_host),
                    .gateways = resolve_hosts(root.get("gateways"), 1, max_listed_gateway_count)};
  if (hosts.servers.size() != settings.count) {
    root.get("servers").throw_error(
        fmt::format("lists {} hosts, but the scenario has servers.count={}", hosts.servers.size(), settings.count));
  }
  const size_t gateway_count = hosts.gateways.size();
  read_cores(root, hosts);
  if (settings.shard_count && hosts.cores.size() > 1) {
    root.get("gateways")
        .throw_error(
            fmt::format("servers.shards={} needs cores with 1 host, which follows the shards", *settings.shard_count));
  }
  const auto dialed_count = root.find("dialed_server_count");
  run.dialed_server_count = dialed_count ? dialed_count->to_integer<size_t>(1, settings.count) : settings.count;
  settings.gateway_count = gateway_count;
  size_t site_count = 0;
  for (const SiteGroup& group : run.plan.scenario.groups) site_count += group.count;
  const size_t max_site_host_count = std::min(max_host_count, site_count);
  run.addresses = {std::vector{resolve_host(root.get("observer"))},
                   hosts.ledger_members,
                   hosts.gateways,
                   hosts.cores,
                   hosts.servers,
                   resolve_hosts(root.get("sites"), 1, max_site_host_count, max_host_count)};
  run.deployment = {.servers = settings, .listed_hosts = std::move(hosts)};
  file.reject_unknown_keys();
}

uint64_t compute_fingerprint(const HostRun& run) {
  const Scenario& scenario = run.plan.scenario;
  std::string text = fmt::format("{} {} {} {} {} {} {}\n", scenario.seed, scenario.scale, scenario.traffic_scale,
                                 scenario.max_interactive_pps.value_or(-1), scenario.servers.fabric_mtu,
                                 run.dialed_server_count, encode_key(run.identity.public_key));
  for (const std::vector<IpAddress>& addresses : run.addresses) {
    for (const IpAddress& address : addresses) text += address.to_string() + " ";
    text += "\n";
  }
  return boost::endian::load_big_u64(derive_key(run.group_key, "lab run", view_bytes(text + run.scenario_text)).data());
}

}  // namespace

std::string HostId::get_name() const { return fmt::format("{}-{}", stackbond::get_name(role), index); }

std::vector<size_t> HostRun::list_dialed_servers() const {
  std::vector<size_t> indexes;
  while (indexes.size() < dialed_server_count) {
    indexes.push_back((options.id.index + indexes.size()) % deployment.servers.count);
  }
  return indexes;
}

// Provisioning assigns the sites to the gateways in turn.
std::set<size_t> HostRun::list_linked_cores() const {
  std::set<size_t> indexes;
  for (size_t site = options.id.index; site < plan.sites.size(); site += get_addresses(HostRole::sites).size()) {
    indexes.insert(site % get_addresses(HostRole::core).size());
  }
  return indexes;
}

// The pools are adjacent and of equal size.
size_t HostRun::get_home_gateway_index(ByteView packet) const {
  if (packet.size() < ip_destination_offset + sizeof(uint32_t)) return SIZE_MAX;
  const IpPrefix first_pool = get_ipv4_pool(0, deployment.get_gateway_count());
  const uint32_t offset = boost::endian::load_big_u32(&packet[ip_destination_offset]) - first_pool.address.to_ipv4();
  return offset >> (32 - first_pool.length);
}

HostRun load_host_run(const HostOptions& options) {
  HostRun run{.options = options, .plan = {load_scenario(options.scenario_path, options.overrides)}};
  if (!is_daemon_role(options.id.role)) run.plan = make_run_plan(std::move(run.plan.scenario));
  run.scenario_text = read_whole_file(options.scenario_path);
  read_host_list(run);
  run.fingerprint = compute_fingerprint(run);
  if (const size_t count = run.get_addresses(options.id.role).size(); options.id.index >= count) {
    throw std::runtime_error(fmt::format("--index is {}, but {} lists {} hosts for the role {}", options.id.index,
                                         options.host_list_path.string(), count, get_name(options.id.role)));
  }
  return run;
}

}  // namespace stackbond::lab
