#include "lab/simulator/fabric_model.h"

#include <fmt/core.h>

namespace stackbond::lab {
namespace {

constexpr Duration base_delay = 100us;
constexpr size_t udp_header_size = 28;

}  // namespace

FabricHost get_fabric_host(const IpAddress& address) {
  const uint32_t offset = address.to_ipv4() - get_server_host(0).get_address().to_ipv4();
  STACKBOND_CHECK(offset >> 8 <= static_cast<uint32_t>(FabricHost::Role::management));
  return {static_cast<FabricHost::Role>(offset >> 8), offset & 0xff};
}

std::string get_host_name(FabricHost host) {
  constexpr std::array role_names{"server", "gateway", "core", "sites", "ledger", "management"};
  const char* role_name = role_names.at(static_cast<size_t>(host.role));
  return host.role <= FabricHost::Role::gateway ? fmt::format("{}-{}", role_name, host.index) : role_name;
}

FabricModel::FabricModel(EventQueue& events, uint64_t seed)
    : events_(events),
      lanes_(events, [seed](LaneIndex lane) { return LaneState{RandomStream(seed + mix_bits(lane))}; }) {}

uint64_t FabricModel::get_traffic_digest() const {
  uint64_t digest = 0;
  lanes_.visit_values([&](const LaneState& lane) { digest += lane.traffic_digest; });
  return digest;
}

uint64_t FabricModel::sum_cross_zone_bytes() const {
  uint64_t sum = 0;
  lanes_.visit_values([&](const LaneState& lane) { sum += lane.cross_zone_bytes; });
  return sum;
}

void FabricModel::set_zones(const HostLayout& layout, const ZoneSettings& zones) {
  layout_ = layout;
  zones_ = zones;
}

void FabricModel::set_blocked_pairs(const HostPairs& pairs) {
  is_blocked_.assign(is_blocked_.size(), false);
  for (const auto& [source, destination] : pairs) is_blocked_[get_pair_index(source, destination)] = true;
}

bool FabricModel::is_reachable(FabricHost source, FabricHost destination) const {
  return get_host_state(source).has_power && get_host_state(destination).has_power &&
         !is_blocked_[get_pair_index(source, destination)];
}

double FabricModel::get_loss_probability(FabricHost source, FabricHost destination, const PacketTraits& packet) const {
  if (!is_reachable(source, destination)) return 1;
  return 1 - (1 - compute_loss_probability(filters_, source, destination, packet)) *
                 (1 - get_degradation(source, destination).loss_probability) *
                 (is_between_zones(source, destination) ? 1 - zones_.loss_percent / 100 : 1);
}

bool FabricModel::draw_loss(FabricHost source, FabricHost destination, const PacketTraits& packet) {
  const double probability = get_loss_probability(source, destination, packet);
  return probability > 0 && lanes_.get_current().random.draw_uniform() < probability;
}

bool FabricModel::is_port_connected(FabricHost client, FabricHost server, uint16_t port) const {
  const PacketTraits segment{TransportProtocol::tcp, port, port, tcp_header_size};
  return get_loss_probability(client, server, segment) < 1 && get_loss_probability(server, client, segment) < 1;
}

void FabricModel::send_datagram(FabricHost source, FabricHost destination, const DatagramPath& path, Bytes datagram) {
  uint64_t digest = static_cast<uint64_t>(events_.get_time().time_since_epoch().count()) << 16 ^ datagram.size();
  if (datagram.size() >= sizeof digest) digest ^= boost::endian::load_big_u64(&*(datagram.end() - sizeof digest));
  LaneState& lane = lanes_.get_current();
  lane.traffic_digest = mix_bits(lane.traffic_digest + digest);

  const PacketTraits packet{TransportProtocol::udp, path.local.port, path.remote.port,
                            udp_header_size + datagram.size()};
  count_packet(source, destination, packet.size);
  if (draw_loss(source, destination, packet)) return;
  if (lane.random.draw_uniform() < get_degradation(source, destination).duplication_probability) {
    schedule_arrival(draw_segment_delay(source, destination), destination, path, datagram);
  }
  schedule_arrival(draw_segment_delay(source, destination), destination, path, std::move(datagram));
}

Degradation FabricModel::get_degradation(FabricHost source, FabricHost destination) const {
  if (source == destination || source == core_host || destination == core_host) return {};
  return get_host_state(source).degradation.value_or(get_host_state(destination).degradation.value_or(Degradation{}));
}

Duration FabricModel::draw_delay(const Degradation& degradation) {
  return base_delay + lanes_.get_current().random.draw_duration(degradation.max_delay);
}

void FabricModel::schedule_arrival(Duration delay, FabricHost destination, const DatagramPath& path, Bytes datagram) {
  const Endpoint& endpoint = endpoints_[get_host_index(destination)];
  events_.schedule_after(
      delay,
      [&receiver = endpoint.receiver, reverse_path = DatagramPath{path.remote, path.local},
       datagram = std::move(datagram)]() mutable {
        if (receiver) receiver(reverse_path, std::move(datagram));
      },
      endpoint.select_lane ? endpoint.select_lane(path.remote) : main_lane);
}

void FabricSender::transmit_datagrams() {
  for (auto& [path, datagram] : datagrams_) {
    const FabricHost destination = destination_ ? *destination_ : get_fabric_host(path.remote.address);
    fabric_.send_datagram(source_, destination, path, std::move(datagram));
  }
  datagrams_.clear();
}

}  // namespace stackbond::lab
