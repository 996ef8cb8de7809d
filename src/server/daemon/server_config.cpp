#include "server/daemon/server_config.h"

#include <sched.h>

#include <set>

#include "net/config_values.h"
#include "server/restriction.h"

namespace stackbond {
namespace {

// Half of the usable CPUs, which leaves room for the kernel's packet processing and the control thread.
uint16_t get_default_worker_count() {
  constexpr int max_default_count = 4;
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) != 0) return max_default_count;
  return static_cast<uint16_t>(std::clamp(CPU_COUNT(&cpus) / 2, 1, max_default_count));
}

SeedBid read_seed_bid(const ConfigValue& value) {
  const std::string text = value.is_string() ? value.to_string() : std::to_string(value.to_integer());
  const auto seed_bid = SeedBid::parse(text);
  if (!seed_bid) value.throw_error("expected 'default', 'offload', 'forward-only' or 0 to 9999, got '" + text + "'");
  return *seed_bid;
}

void read_addresses(const ConfigValue& root, ServerOptions& options) {
  constexpr size_t max_published_address_count = 16;
  std::set<SocketAddress> used_addresses;
  const auto read_unused_address = [&](const ConfigValue& value) {
    const SocketAddress address = read_specific_address(value);
    if (!used_addresses.insert(address).second) value.throw_error(address.to_string() + " is used twice in this file");
    return address;
  };
  for (const ConfigValue& value : root.get("published_addresses").to_array(1, max_published_address_count)) {
    options.published_addresses.push_back(read_unused_address(value));
  }
  options.control_address = read_unused_address(root.get("control_address"));
  options.tunnel_address = read_unused_address(root.get("tunnel_address"));
}

void read_optional_settings(const ConfigValue& root, ServerOptions& options) {
  const auto workers = root.find("workers");
  options.worker_count = workers ? workers->to_integer<uint16_t>(1, 64) : get_default_worker_count();
  if (const auto value = root.find("seed_bid")) options.seed_bid = read_seed_bid(*value);
  if (const auto value = root.find("max_bundles")) options.max_bundles = value->to_integer<uint32_t>(1, 1'000'000);
  if (const auto value = root.find("max_channels")) options.max_channels = value->to_integer<uint32_t>(1, 8'000'000);
  if (const auto value = root.find("max_tcp_channels"))
    options.max_tcp_channels = value->to_integer<uint32_t>(0, 1'000'000);
  if (const auto value = root.find("max_buffer_mib")) {
    options.max_buffer_bytes = value->to_integer<size_t>(options.worker_count, 1 << 20) << 20;
  }
  if (const auto value = root.find("restricted_prefixes"))
    options.restricted_prefixes = read_restricted_prefixes(*value);
  if (const auto value = root.find("direct_return")) options.is_direct_return_enabled = value->to_bool();
  if (const auto value = root.find("packet_socket")) options.is_packet_socket_enabled = value->to_bool();
  if (const auto value = root.find("fabric_mtu")) options.fabric_mtu = value->to_integer<size_t>(1280, 65535);
  if (const auto value = root.find("idle_timeout_s")) options.idle_timeout = value->to_integer(2, 86'400) * 1s;
  if (const auto value = root.find("drain_timeout_s")) options.drain_timeout = value->to_integer(0, 3600) * 1s;
  if (const auto value = root.find("batch_delay_ms")) options.link.batch_delay = read_batch_delay(*value);
  if (const auto value = root.find("gap_timeout_ms")) options.link.gap_timeout = read_gap_timeout(*value);
}

}  // namespace

ServerConfig read_server_config(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  ServerOptions options;
  options.server_id = ServerId{root.get("id").to_integer<uint16_t>(1)};
  options.name = read_process_name(root.get("name"));
  options.host = read_host_setting(root);
  options.zone = read_zone_setting(root);
  options.group_key = read_configured_keyring(root.get("group_key_file"));
  options.identity = KeyPair::from_private_key(read_configured_key(root.get("identity_key_file")));
  read_addresses(root, options);
  read_optional_settings(root, options);
  ServerConfig config{std::move(options), read_etcd_options(root.get("ledger")), root.get("group_key_file").to_path()};
  if (const auto value = root.find("announce_device")) config.announce_device = read_interface_name(*value);
  config.bird = read_bird_options(root);
  config.monitoring = read_monitoring_config(root);
  config.file = file;
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond
