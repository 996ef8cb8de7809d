#include "ctl/setup/group_files.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/host_prefix.h"
#include "crypto/keys.h"
#include "ctl/setup/bird_config.h"
#include "ctl/setup/certificates.h"
#include "ctl/setup/group_ports.h"
#include "ctl/setup/routing_files.h"
#include "ctl/setup/thread_counts.h"
#include "ledger/shard_layout.h"
#include "net/files.h"

namespace stackbond {
namespace {

constexpr const char* core_device = "sbcore0";
constexpr const char* file_header = "# Written by `stackbondctl init`.\nversion = 1\n";

void write_files(const std::filesystem::path& directory, const Files& files) {
  create_private_directory(directory);
  for (const auto& [name, text] : files) write_file_atomically(directory / name, text);
}

void write_directories(const std::filesystem::path& parent, const std::map<std::string, Files>& files_by_directory) {
  if (!files_by_directory.empty()) create_private_directory(parent);
  for (const auto& [name, files] : files_by_directory) write_files(parent / name, files);
}

// Returns a TOML array of the strings that `format_element` returns.
template <typename Element, typename Formatter>
std::string format_string_array(const std::vector<Element>& elements, Formatter format_element) {
  std::vector<std::string> texts;
  for (const Element& element : elements) texts.push_back('"' + std::invoke(format_element, element) + '"');
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

// The directory appears complete or not at all, so a missing file later is an error and never means a new key.
void create_secrets(const std::filesystem::path& directory) {
  const auto generate_key = [] { return encode_key(SystemRandom().generate_array<sizeof(Key)>()) + '\n'; };
  const CertifiedKey authority = create_certificate_authority();
  const std::filesystem::path temporary_directory = directory.string() + ".partial";
  write_files(temporary_directory, {{"group.key", generate_key()},
                                    {"identity.key", generate_key()},
                                    {"monitoring.token", generate_key()},
                                    {"ledger-ca.crt", authority.certificate},
                                    {"ledger-ca.key", authority.private_key}});
  std::filesystem::rename(temporary_directory, directory);
}

std::string format_address(const HostPlan& host, uint16_t port) {
  return SocketAddress{host.address, port}.to_string();
}

std::string format_ledger_table(const GroupPlan& plan) {
  std::vector<std::string> endpoints;
  for (const HostPlan& host : plan.hosts) {
    if (host.is_ledger_member) endpoints.push_back(format_address(host, ledger_port));
  }
  return fmt::format(R"(
[ledger]
endpoints = ["{}"]
ca_file = "ledger-ca.crt"
certificate_file = "host.crt"
key_file = "host.key"
)",
                     fmt::join(endpoints, "\", \""));
}

std::string format_optional_prefixes(const char* key, const std::vector<IpPrefix>& prefixes) {
  return prefixes.empty() ? "" : fmt::format("{} = {}\n", key, format_string_array(prefixes, &IpPrefix::to_string));
}

std::string format_announcement(const GroupPlan& plan, const char* device) {
  if (!plan.bgp) return "";
  return fmt::format("announce_device = \"{}\"\nbird = {{ socket = \"/run/bird/bird.ctl\", bfd_interval_ms = {} }}\n",
                     device, plan.bgp->bfd_interval_ms);
}

std::string format_monitoring_table(const HostPlan& host, uint16_t port) {
  return fmt::format("[monitoring]\naddress = \"{}\"\ntoken_file = \"monitoring.token\"\n", format_address(host, port));
}

std::string format_server_config(const GroupPlan& plan, const HostPlan& host) {
  const auto add_port = [&](const IpAddress& address) {
    return SocketAddress{address, plan.published_address.port}.to_string();
  };
  return fmt::format(R"(id = {}
name = "{}"
group_key_file = "group.key"
identity_key_file = "identity.key"
published_addresses = {}
control_address = "{}"
tunnel_address = "{}"
{}{}
{})",
                     host.id, host.name, format_string_array(host.published_addresses, add_port),
                     format_address(host, control_port), format_address(host, tunnel_port),
                     format_announcement(plan, "sbserver0") +
                         format_optional_prefixes("restricted_prefixes", plan.restricted_prefixes),
                     format_worker_count(plan) + plan.server_settings,
                     format_monitoring_table(host, server_monitoring_port));
}

std::string format_ipv6_links(const HostPlan& host) {
  std::vector<std::string> tables;
  for (const RouterLink& link : host.links) {
    if (!link.host_ipv6_address || !link.router_ipv6_address) return "";
    tables.push_back(fmt::format(R"({{ address = "{}", router_address = "{}" }})", link.host_ipv6_address->to_string(),
                                 link.router_ipv6_address->to_string()));
  }
  return tables.empty() ? "" : fmt::format("ipv6_links = [{}]\n", fmt::join(tables, ", "));
}

std::string format_core_port(const GroupPlan& plan, const HostPlan& host) {
  if (!plan.bgp) return fmt::format("kind = \"tun\"\ndevice = \"{}\"\n", core_device);
  if (plan.geneve_device) {
    return fmt::format("kind = \"geneve\"\ndevice = \"{}\"\nlocal_address = \"{}\"\nremote_address = \"{}\"\n",
                       *plan.geneve_device, SocketAddress{host.links.front().host_address, geneve_port}.to_string(),
                       SocketAddress{host.links.front().router_address, geneve_port}.to_string());
  }
  const auto format_router = [](const RouterLink& link) { return link.router_address.to_string(); };
  return fmt::format("kind = \"ip\"\nrouters = {}\n", format_string_array(host.links, format_router));
}

// Each subscriber has one IPv4 address of subscriber_prefixes.
std::string format_max_subscribers(const GroupPlan& plan) {
  uint64_t address_count = 0;
  for (const IpPrefix& prefix : plan.subscriber_prefixes) {
    if (prefix.address.is_ipv4()) address_count += count_pool_addresses(prefix, std::nullopt);
  }
  if (address_count <= default_gateway_bundle_count + 1 || absl::StrContains(plan.gateway_settings, "max_subscribers"))
    return "";
  return fmt::format("max_subscribers = {}\n", std::min<uint64_t>(address_count - 1, max_gateway_bundle_count));
}

std::string format_gateway_config(const GroupPlan& plan, const HostPlan& host) {
  return fmt::format(
      R"(id = {}
name = "{}{}"
host = "{}"
group_key_file = "group.key"
trunk_address = "{}"
{}{}{}{}
[core_port]
{}
{})",
      host.id, host.name, host.is_server ? "-gateway" : "", host.name, format_address(host, trunk_port),
      format_optional_prefixes("private_prefixes", plan.private_prefixes), format_announcement(plan, "sbgateway0"),
      format_max_subscribers(plan), format_gateway_thread_count(plan) + plan.gateway_settings,
      format_core_port(plan, host) + format_ipv6_links(host), format_monitoring_table(host, gateway_monitoring_port));
}

// The device and its routes end with the gateway. The blackhole routes then keep packets from returning to the router.
std::string format_gateway_routes(const GroupPlan& plan) {
  if (plan.bgp) return "# Only a TUN core port needs routes on the gateway's host.\n";
  std::string text;
  for (const IpPrefix& prefix : plan.subscriber_prefixes) {
    text += fmt::format("route replace {0} dev {1}\nroute replace blackhole {0} metric 4096\n", prefix.to_string(),
                        core_device);
  }
  return text;
}

// stackbondctl needs these before the servers and the gateways have registered them.
std::vector<IpPrefix> list_planned_prefixes(const GroupPlan& plan) {
  std::set<IpAddress> addresses = list_private_addresses(plan);
  const auto add_addresses = [&](const std::vector<IpAddress>& list) { addresses.insert(list.begin(), list.end()); };
  if (plan.radius) add_addresses(radius::list_peer_addresses(*plan.radius));
  for (const HostPlan& host : plan.hosts) add_addresses(host.published_addresses);
  std::vector<IpPrefix> prefixes = plan.private_prefixes;
  std::ranges::transform(addresses, std::back_inserter(prefixes), make_host_prefix);
  return prefixes;
}

std::string format_ctl_config(const GroupPlan& plan, const Key& identity_key) {
  return fmt::format(R"(group_key_file = "group.key"
group_prefixes = {}
subscriber_prefixes = {}
{}
[agent]
server = "{}"
group_public_key = "{}"
)",
                     format_string_array(list_planned_prefixes(plan), &IpPrefix::to_string),
                     format_string_array(plan.subscriber_prefixes, &IpPrefix::to_string),
                     format_default_rates(plan.radius ? plan.radius->default_rates : DefaultRates()),
                     plan.published_address.to_string(),
                     encode_key(KeyPair::from_private_key(identity_key).public_key));
}

std::string format_radius_config(const GroupPlan& plan, const HostPlan& host) {
  return fmt::format(
      "name = \"{}\"\ngroup_key_file = \"group.key\"\ncoa_address = \"{}\"\nsubscriber_prefixes = {}\n{}", host.name,
      format_address(host, coa_port), format_string_array(plan.subscriber_prefixes, &IpPrefix::to_string),
      radius::format_group_options(plan.radius.value(), "radius.secret"));
}

Files make_host_files(const GroupPlan& plan, const HostPlan& host, const std::filesystem::path& secrets) {
  const CertifiedKey authority{read_whole_file(secrets / "ledger-ca.crt"), read_whole_file(secrets / "ledger-ca.key")};
  const CertifiedKey host_key = issue_host_certificate(authority, host.name, host.address);
  Files files{{"group.key", read_whole_file(secrets / "group.key")},
              {"ledger-ca.crt", authority.certificate},
              {"host.crt", host_key.certificate},
              {"host.key", host_key.private_key}};
  const auto add_config = [&](const char* name, const std::string& text) {
    files[name] = file_header + text + format_ledger_table(plan);
    // The plan's settings are copied as text, so this reports their syntax errors.
    const ConfigFile parsed_file(std::filesystem::path(host.name) / name, files[name]);
  };
  const std::string zone = host.zone.empty() ? "" : fmt::format("zone = \"{}\"\n", host.zone);
  add_config("ctl.toml", format_ctl_config(plan, read_key_file(secrets / "identity.key")));
  if (host.is_ledger_member)
    add_config("ledger.toml", zone + fmt::format("endpoint = \"{}\"\n", format_address(host, ledger_port)));
  if (host.is_server || host.is_gateway) {
    files["monitoring.token"] = read_whole_file(secrets / "monitoring.token");
    if (plan.bgp) {
      files["bird.conf"] = format_host_bird_config(*plan.bgp, host);
      files["sysctl.conf"] = std::string(bgp_kernel_settings) +
                             "# Lets a trunk follow a route that has become longer.\nnet.ipv4.tcp_min_rtt_wlen = 2\n";
    }
  }
  // etcd's connections use the default. journal/zone_power_loss.md has the measurements.
  if (!host.zone.empty()) {
    files["sysctl.conf"] +=
        "# With CUBIC, a little loss between the zones doubles the time in which the ledger moves a failed zone's "
        "sites.\n"
        "-net.ipv4.tcp_congestion_control = bbr\n";
  }
  if (host.is_gateway) {
    add_config("gateway.toml", zone + format_gateway_config(plan, host));
    files["gateway.ip"] = format_gateway_routes(plan);
  }
  if (host.is_server) {
    add_config("server.toml", zone + format_server_config(plan, host));
    for (const IpAddress& address : host.published_addresses)
      files["server.ip"] += fmt::format("address replace {} dev lo\n", address.to_string());
    files["identity.key"] = read_whole_file(secrets / "identity.key");
  }
  if (host.is_radius_client) {
    add_config("radius.toml", format_radius_config(plan, host));
    files["radius.secret"] = plan.radius.value().secret + '\n';
  }
  return files;
}

}  // namespace

void write_group_files(const GroupPlan& plan, const std::filesystem::path& output_directory) {
  const std::filesystem::path secrets = output_directory / "secrets";
  const std::filesystem::path hosts = output_directory / "hosts";
  create_private_directory(output_directory);
  if (!exists(secrets)) {
    if (exists(hosts))
      throw std::runtime_error(
          fmt::format("{} exists without {}; new keys would lock out every site", hosts.string(), secrets.string()));
    create_secrets(secrets);
  }
  std::map<std::string, Files> files_by_host;
  for (const HostPlan& host : plan.hosts) files_by_host[host.name] = make_host_files(plan, host, secrets);
  write_directories(hosts, files_by_host);
  write_directories(output_directory / "routers", make_router_files(plan));
}

std::vector<std::string> list_host_services(const HostPlan& host) {
  std::vector<std::string> services;
  if (host.is_ledger_member) services.emplace_back("stackbond-ledger");
  if (host.is_gateway) services.emplace_back("stackbond-gateway");
  if (host.is_server) services.emplace_back("stackbond-server");
  if (host.is_radius_client) services.emplace_back("stackbond-radius");
  return services;
}

}  // namespace stackbond
