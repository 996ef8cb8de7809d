#include "lab/simulator/virtual_group.h"

#include <fmt/core.h>

#include "lab/deployment/lab_provisioning.h"
#include "ledger/keys.h"
#include "ledger/shard_notice.h"

namespace stackbond::lab {
namespace {

// The first two addresses of a pool are not bound.
constexpr uint32_t first_address_offset = 2;

size_t get_gateway_count(const ServerSettings& settings) {
  const size_t gateway_count = settings.gateway_count.value_or(min_default_gateway_count);
  if (settings.count > max_server_count || gateway_count > max_gateway_count) {
    throw std::invalid_argument(fmt::format("the scenario has {} servers and {} gateways; the limits are {} and {}",
                                            settings.count, gateway_count, max_server_count, max_gateway_count));
  }
  return gateway_count;
}

// Returns the blocks of all pools.
std::vector<PoolBlock> write_pools(const ServerSettings& settings, LedgerModel& ledger) {
  std::vector<PoolBlock> blocks;
  for (const Pool& lab_pool : list_lab_pools(settings, get_gateway_count(settings))) {
    const ledger::PoolRecord pool = make_pool_record(lab_pool);
    ledger.apply_transaction({.writes = {{fmt::format("{}{}", pool_prefix, blocks.size()), pool.SerializeAsString()}}});
    std::ranges::copy(list_pool_blocks(pool), std::back_inserter(blocks));
  }
  return blocks;
}

}  // namespace

VirtualGroup::VirtualGroup(const SimulationPlan& plan, CorePort& core_port)
    : layout{plan.scenario.servers.count, get_gateway_count(plan.scenario.servers), plan.scenario.servers.zones.count},
      infrastructure(layout.list_ledger_members(), mix_bits(plan.scenario.seed), plan.lane_count, plan.thread_count),
      core(plan, infrastructure, gateways, core_port),
      blocks_(write_pools(plan.scenario.servers, infrastructure.ledger)),
      random_(infrastructure.seeds.draw_uint64()),
      group_key_(random_.generate_array<sizeof(Key)>()),
      identity_(KeyPair::from_private_key(random_.generate_array<sizeof(Key)>())),
      operator_thread_("operator", infrastructure.events, operator_clock_, infrastructure.seeds.draw_uint64()),
      operator_streams_(infrastructure.streams, management_host, operator_thread_,
                        {[this](StreamId stream_id, ByteView data, TimePoint) { handle_query_data(stream_id, data); },
                         [this](StreamId stream_id, TimePoint) { finish_query(stream_id, std::nullopt); }}) {
  const ServerSettings& settings = plan.scenario.servers;
  infrastructure.fabric.set_zones(layout, settings.zones);
  infrastructure.streams.mtu = settings.fabric_mtu;
  infrastructure.streams.has_slow_start = plan.has_slow_start;
  for (size_t index = 0; index < get_gateway_count(settings); ++index) {
    gateways
        .emplace_back(infrastructure, index, group_key_, format_zone_name(get_gateway_host(index)), core,
                      plan.max_clock_drift)
        .set_running(true);
  }
  for (size_t index = 0; index < settings.count; ++index) {
    servers.emplace_back(infrastructure, index, make_server_options(plan, index), plan.max_clock_drift)
        .set_running(true);
  }
  operator_thread_.start([this](TimePoint) {
    operator_streams_.transmit_streams();
    return no_deadline;
  });
}

std::string VirtualGroup::format_zone_name(FabricHost host) const {
  return layout.zone_count > 1 ? fmt::format("zone-{}", layout.find_zone(host).value()) : "";
}

ServerOptions VirtualGroup::make_server_options(const SimulationPlan& plan, size_t index) const {
  const ServerSettings& settings = plan.scenario.servers;
  const FabricHost host = get_server_host(index);
  ServerOptions options{
      .server_id = static_cast<ServerId>(index + 1),
      .name = get_host_name(host),
      .zone = format_zone_name(host),
      .group_key = group_key_,
      .identity = identity_,
      .published_addresses = {get_published_address(settings.publication == Publication::dns ? index : 0)},
      .control_address = get_control_address(index),
      .tunnel_address = {host.get_address(), tunnel_port},
      .fabric_mtu = settings.fabric_mtu,
      .is_direct_return_enabled = settings.is_direct_return_enabled,
      .worker_count = static_cast<uint16_t>(settings.get_worker_count()),
      .max_bundles = static_cast<uint32_t>(settings.max_bundles)};
  options.restricted_prefixes = {IpPrefix::parse("198.18.0.0/16").value(),
                                 IpPrefix::parse("2001:db8:ffff::/48").value()};
  if (index < settings.seed_bids.size()) options.seed_bid = SeedBid::parse(settings.seed_bids[index]).value();
  if (settings.max_channels) options.max_channels = static_cast<uint32_t>(*settings.max_channels);
  if (settings.max_buffer_mib) options.max_buffer_bytes = *settings.max_buffer_mib << 20;
  if (settings.has_shared_hosts) options.host = get_gateway_host(index).get_address().to_string();
  if (plan.idle_timeout) options.idle_timeout = *plan.idle_timeout;
  if (plan.max_term_datagram_count) options.max_term_datagram_count = *plan.max_term_datagram_count;
  if (plan.configure_server) plan.configure_server(options);
  return options;
}

void VirtualGroup::add_subscriber(size_t site_index, const Key& public_key) {
  const PoolBlock& block = blocks_[site_index % blocks_.size()];
  const auto offset = static_cast<uint32_t>(first_address_offset + site_index / blocks_.size());
  ledger::BundleRecord record;
  record.set_name(fmt::format("site-{}", site_index));
  record.set_public_key(to_byte_string(public_key));
  record.set_ipv4_address(block.get_addresses(offset).ipv4_address);
  record.set_ipv6_prefix(block.get_addresses(offset).ipv6_prefix);
  record.set_ipv6_prefix_length(block.ipv6_length != 64 ? block.ipv6_length : 0);
  record.set_gateway_id(to_underlying(block.shard_id));
  write_bundle_record(site_index, record);
}

ledger::BundleRecord VirtualGroup::read_bundle_record(size_t site_index) const {
  ledger::BundleRecord record;
  STACKBOND_CHECK(
      record.ParseFromString(infrastructure.ledger.read_key(make_bundle_key(get_bundle_id(site_index))).value));
  return record;
}

ledger::ShardRecord VirtualGroup::read_shard_record(ShardId shard_id) const {
  ledger::ShardRecord record;
  STACKBOND_CHECK(record.ParseFromString(infrastructure.ledger.read_key(make_shard_key(shard_id)).value));
  return record;
}

void VirtualGroup::write_bundle_record(size_t site_index, const ledger::BundleRecord& record) {
  infrastructure.ledger.apply_transaction(
      {.writes = {{make_bundle_key(get_bundle_id(site_index)), record.SerializeAsString()},
                  make_notice(get_bundle_id(site_index), record)}});
}

std::vector<size_t> VirtualGroup::count_bundles() const {
  std::vector<size_t> counts(servers.size());
  ledger::BundleRecord record;
  for (const KeyValue& entry : infrastructure.ledger.read_prefix(bundle_prefix)) {
    if (record.ParseFromString(entry.value) && record.owner_id() != 0) ++counts.at(record.owner_id() - 1);
  }
  return counts;
}

VirtualProcess& VirtualGroup::get_process(FabricHost host) {
  if (host.role == FabricHost::Role::gateway) return gateways.at(host.index);
  return servers.at(host.index);
}

void VirtualGroup::query_process(FabricHost host, const management::Request& request, ResponseHandler handle_response) {
  const StreamId stream_id = operator_streams_.connect_stream(
      host.role == FabricHost::Role::gateway ? get_trunk_address(host.index) : get_control_address(host.index));
  queries_.emplace(stream_id,
                   Query{SecureStream(group_key_, StreamPurpose::management, operator_streams_, stream_id, random_),
                         request.SerializeAsString(), std::move(handle_response)});
  operator_streams_.transmit_streams();
}

void VirtualGroup::handle_query_data(StreamId stream_id, ByteView data) {
  Query& query = queries_.at(stream_id);
  std::optional<management::Response> response;
  const bool is_valid = query.stream.handle_data(data, [&](ByteView message) {
    return response.emplace().ParseFromArray(message.data(), static_cast<int>(message.size()));
  });
  if (!is_valid) throw std::runtime_error("a management response is malformed");
  if (response) return finish_query(stream_id, std::move(response));
  if (query.stream.is_ready() && query.request) {
    query.stream.send_message(view_bytes(*query.request));
    query.request.reset();
  }
}

void VirtualGroup::finish_query(StreamId stream_id, std::optional<management::Response> response) {
  operator_streams_.close_stream(stream_id);
  queries_.extract(stream_id).mapped().handle_response(std::move(response));
}

}  // namespace stackbond::lab
