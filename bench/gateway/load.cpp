#include "bench/gateway/load.h"

#include <cmath>
#include <deque>
#include <random>

#include "base/internet_checksum.h"
#include "lab/deployment/configuration.h"
#include "net/tcp_transport.h"
#include "net/udp_endpoint.h"
#include "server/trunk_client.h"
#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

using PacketMix = std::array<std::pair<uint16_t, double>, 4>;

constexpr PacketMix down_mix{{{64, 0.12}, {576, 0.05}, {1280, 0.23}, {1500, 0.6}}};
constexpr PacketMix up_mix{{{64, 0.72}, {200, 0.12}, {1280, 0.06}, {1500, 0.1}}};
constexpr double zipf_exponent = 0.7;
constexpr Duration batch_interval = 2ms;
constexpr uint16_t core_port_number = 9000;
constexpr Epoch epoch{1};

uint32_t get_site_address(uint32_t bundle_index) { return get_ipv4_pool(0, 2).address.to_ipv4() + 2 + bundle_index; }
IpAddress get_core_address() { return IpAddress::parse(core_ipv4_address).value_or(IpAddress{}); }

double get_down_packet_rate(const GatewayLoadOptions& options) {
  double mean_size = 0;
  for (const auto& [size, share] : down_mix) mean_size += size * share;
  return options.down_gbps * 1e9 / 8 / mean_size;
}

// Writes the IPv4 and UDP headers of `packet`, without a UDP checksum.
void write_headers(uint32_t source, uint32_t destination, MutableByteView packet) {
  constexpr size_t ip_header_size = 20;
  const auto size = static_cast<uint32_t>(packet.size());
  ByteWriter writer(packet);
  for (const uint32_t word : {0x45000000 | size, 0U, 0x40110000U, source, destination, core_port_number * 0x10001U,
                              static_cast<uint32_t>(size - ip_header_size) << 16}) {
    writer.write(word);
  }
  boost::endian::store_big_u16(&packet[10], complement_sum(sum_words(packet.first(ip_header_size))));
}

// Repeats a random series of packets at a constant rate.
class PacketSchedule {
 public:
  // Draws from the bundles whose index is `first_index` modulo `stride`.
  PacketSchedule(const PacketMix& mix, double packet_rate, uint32_t bundle_count, uint32_t first_index, uint32_t stride)
      : packet_rate_(packet_rate), packets_(size_t{1} << 17) {
    std::vector<double> weights;
    for (uint32_t index = first_index; index < bundle_count; index += stride) {
      weights.push_back(std::pow(index + 1, -zipf_exponent));
    }
    std::mt19937 random(first_index);
    std::discrete_distribution<uint32_t> bundles(weights.begin(), weights.end());
    std::discrete_distribution<size_t> sizes{mix[0].second, mix[1].second, mix[2].second, mix[3].second};
    for (auto& packet : packets_) packet = {first_index + stride * bundles(random), mix.at(sizes(random)).first};
  }

  // Calls `send_packet(bundle_index, size)` for the due packets, and returns their count. A late thread skips some.
  template <typename Sender>
  size_t send_due_packets(TimePoint now, const Sender& send_packet) {
    credit_ += packet_rate_ * to_seconds(std::min<Duration>(now - std::exchange(time_, now), 5 * batch_interval));
    const auto count = static_cast<size_t>(credit_);
    credit_ -= static_cast<double>(count);
    for (size_t index = 0; index < count; ++index) std::apply(send_packet, packets_[next_index_++ % packets_.size()]);
    return count;
  }

 private:
  double packet_rate_;
  std::vector<std::pair<uint32_t, uint16_t>> packets_;
  size_t next_index_ = 0;
  double credit_ = 0;
  TimePoint time_ = distant_past;
};

void count_packets(size_t packet_count, size_t byte_count, TrafficCounts& counts) {
  counts.packet_count += packet_count;
  counts.byte_count += byte_count;
}

// The main thread of the core also receives.
SocketAddress get_core_socket_address(bool is_geneve, uint32_t thread_index) {
  SocketAddress address = is_geneve ? get_core_geneve_address(0) : SocketAddress{get_core_address(), core_port_number};
  if (thread_index > 0) address.port = 0;
  return address;
}

}  // namespace

// One worker's trunk, with the bundles whose index is `trunk_index` modulo the trunk count.
class GatewayLoad::Owner {
 public:
  Owner(GatewayLoad& load, uint32_t trunk_index, EventLoop& loop)
      : load_(load),
        trunk_index_(trunk_index),
        schedule_(
            up_mix,
            get_down_packet_rate(load.options_) * load.options_.up_packets_per_down_packet / load.options_.trunk_count,
            load.options_.bundle_count, trunk_index, load.options_.trunk_count),
        sequences_(load.options_.bundle_count),
        transport_(
            loop, {[this](StreamId id, ByteView data) { trunks_.handle_stream_data(id, data, read_monotonic_clock()); },
                   [](StreamId) { throw std::runtime_error("the gateway has closed a trunk"); }}),
        trunks_(GroupKeyring(read_group_key_file(load.deployment_.get_directory() / group_key_file_name)), transport_,
                random_,
                {[this](ShardId) { send_claims(); }, [](ShardId) { throw std::runtime_error("a trunk has timed out"); },
                 [this](ByteView message) { return handle_message(message); }}) {
    trunks_.set_address(shard_id, get_trunk_address(0));
  }

  void poll(TimePoint now) {
    if (load_.is_claimed() && !trunks_.get_client(shard_id).is_congested()) {
      schedule_.send_due_packets(now, [this](uint32_t bundle_index, size_t size) {
        const MutableByteView packet = MutableByteView(packet_).first(size);
        write_headers(get_site_address(bundle_index), core_address_, packet);
        trunks_.get_client(shard_id).send_record(
            trunk::UpstreamPacket{BundleId{bundle_index + 1}, epoch, sequences_[bundle_index]++, packet});
      });
    }
    trunks_.poll(now);
    transport_.flush();
  }

 private:
  static constexpr ShardId shard_id{1};

  void send_claims() {
    for (uint32_t index = trunk_index_; index < load_.options_.bundle_count; index += load_.options_.trunk_count) {
      trunks_.get_client(shard_id).send_record(
          trunk::Claim{BundleId{index + 1},
                       {epoch, 0},
                       Incarnation{trunk_index_ + 1},
                       SessionId{1},
                       SubscriberAddresses{.ipv4_address = get_site_address(index)},
                       std::nullopt,
                       shard_id});
    }
  }

  bool handle_message(ByteView message) {
    size_t packet_count = 0;
    size_t byte_count = 0;
    const bool is_valid = trunk::GatewayRecords::parse_message(message, [&]<typename Record>(const Record& record) {
      if constexpr (std::is_same_v<Record, trunk::ClaimAccepted>) ++load_.claimed_count_;
      if constexpr (std::is_same_v<Record, trunk::DownstreamPacket>) {
        ++packet_count;
        byte_count += record.packet.size();
      }
    });
    count_packets(packet_count, byte_count, load_.down);
    return is_valid;
  }

  GatewayLoad& load_;
  uint32_t trunk_index_;
  uint32_t core_address_ = get_core_address().to_ipv4();
  PacketSchedule schedule_;
  std::vector<SequenceNumber> sequences_;
  std::array<uint8_t, max_packet_size> packet_{};
  SystemRandom random_;
  TcpTransport transport_;
  TrunkSet trunks_;
};

void GatewayLoad::run_owners(const std::stop_token& stop_token, uint32_t index) {
  deployment_.get_namespace(get_server_host(0)).run_inside([&] {
    EventLoop loop(batch_interval);
    std::deque<Owner> owners;
    for (uint32_t trunk_index = index; trunk_index < options_.trunk_count; trunk_index += options_.owner_thread_count) {
      owners.emplace_back(*this, trunk_index, loop);
    }
    for (TimePoint next_poll_time = distant_past; !stop_token.stop_requested(); loop.run_once(next_poll_time)) {
      const TimePoint now = read_monotonic_clock();
      if (now < next_poll_time) continue;
      next_poll_time = now + batch_interval;
      for (Owner& owner : owners) owner.poll(now);
    }
  });
}

void GatewayLoad::run_core(const std::stop_token& stop_token, uint32_t index) {
  deployment_.get_namespace(core_host).run_inside([&] {
    const bool is_geneve = options_.core_port == CorePortKind::geneve;
    UdpEndpoint endpoint(UdpSocket({.local_address = get_core_socket_address(is_geneve, index),
                                    .is_fragmentation_allowed = true,
                                    .buffer_size = 64 << 20}));
    UdpReceiver receiver;
    PacketSchedule schedule(down_mix, get_down_packet_rate(options_) / options_.core_thread_count,
                            options_.bundle_count, index, options_.core_thread_count);
    const uint32_t core_address = get_core_address().to_ipv4();
    std::array<uint8_t, max_packet_size> buffer{};
    const auto send_packet = [&](uint32_t bundle_index, size_t size) {
      UdpSender& sender = endpoint.get_sender();
      const uint32_t site_address = get_site_address(bundle_index);
      if (!is_geneve) {
        sender.append_datagram({.remote = {IpAddress::from_ipv4(site_address), core_port_number}},
                               size - ipv4_and_udp_header_size);
        return;
      }
      write_headers(core_address, site_address, MutableByteView(buffer).first(size));
      const GeneveDatagram datagram{.packet = ByteView(buffer).first(size)};
      write_geneve_datagram(
          datagram, sender.append_datagram({.remote = get_gateway_geneve_address(0)}, get_geneve_size(datagram)));
    };
    for (EventLoop loop(batch_interval / 2); !stop_token.stop_requested(); loop.run_once(distant_past)) {
      const TimePoint now = read_monotonic_clock();
      if (is_claimed()) offered_packet_count += schedule.send_due_packets(now, send_packet);
      endpoint.flush(now);
      size_t packet_count = 0;
      size_t byte_count = 0;
      endpoint.receive_datagrams(receiver, SIZE_MAX, [&](const ReceivedDatagram& datagram, TimePoint /*now*/) {
        const auto geneve = is_geneve ? parse_geneve_datagram(datagram.payload) : std::nullopt;
        if (geneve && !geneve->position) {
          const size_t gateway_index = find_pool_index(geneve->packet, 2).value_or(0);
          return endpoint.get_sender().send_datagram({.remote = get_gateway_geneve_address(gateway_index)},
                                                     datagram.payload);
        }
        ++packet_count;
        byte_count += is_geneve ? datagram.payload.size() - geneve_position_header_size
                                : datagram.payload.size() + ipv4_and_udp_header_size;
      });
      count_packets(packet_count, byte_count, up);
    }
  });
}

}  // namespace stackbond::lab
