#include "bench/gateway/load.h"

#include <cmath>
#include <deque>
#include <random>

#include "base/internet_checksum.h"
#include "lab/deployment/configuration.h"
#include "lab/deployment/core_sender.h"
#include "ledger/keys.h"
#include "net/tcp_transport.h"
#include "server/trunk_client.h"
#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

using PacketMix = std::array<std::pair<uint16_t, double>, 4>;

constexpr PacketMix down_mix{{{64, 0.12}, {576, 0.05}, {1280, 0.23}, {1500, 0.6}}};
constexpr PacketMix up_mix{{{64, 0.72}, {200, 0.12}, {1280, 0.06}, {1500, 0.1}}};
constexpr PacketMix flood_mix{{{64, 1}}};
constexpr double zipf_exponent = 0.7;
// About a server's. It does not divide the kernel's tick, which samples the time in interrupts.
constexpr Duration batch_interval = 2074us;
constexpr uint16_t core_port_number = 9000;
constexpr Epoch epoch{1};

uint32_t get_core_address() {
  static const uint32_t address = IpAddress::parse(core_ipv4_address).value_or(IpAddress{}).to_ipv4();
  return address;
}

double get_down_packet_rate(const GatewayLoadOptions& options) {
  double mean_size = 0;
  for (const auto& [size, share] : down_mix) mean_size += size * share;
  return options.down_gbps * 1e9 / 8 / mean_size;
}

// Writes the IPv4 and UDP headers of `packet`, without a UDP checksum, and then `send_time`, which is 0 in a flood.
ByteView write_headers(uint32_t source, uint32_t destination, TimePoint send_time, MutableByteView packet) {
  constexpr size_t ip_header_size = 20;
  const auto size = static_cast<uint32_t>(packet.size());
  ByteWriter writer(packet);
  for (const uint32_t word : {0x45000000 | size, 0U, 0x40110000U, source, destination, core_port_number * 0x10001U,
                              static_cast<uint32_t>(size - ip_header_size) << 16}) {
    writer.write(word);
  }
  boost::endian::store_big_u16(&packet[10], complement_sum(sum_words(packet.first(ip_header_size))));
  writer.write(send_time.time_since_epoch().count());
  return packet;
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

// Adds the packets of one batch to `counts` at its destruction.
class ArrivalCounter {
 public:
  explicit ArrivalCounter(TrafficCounts& counts) : counts_(counts) {}
  ArrivalCounter(const ArrivalCounter&) = delete;
  ArrivalCounter& operator=(const ArrivalCounter&) = delete;
  ~ArrivalCounter() {
    if (packet_count_ == 0) return;
    counts_.packet_count += packet_count_;
    counts_.byte_count += byte_count_;
    const std::scoped_lock lock(counts_.mutex);
    counts_.delays.add(read_monotonic_clock() - first_send_time_, packet_count_);
  }

  void add_packet(ByteView packet) {
    const TimePoint send_time{Duration(boost::endian::load_big_s64(&packet[ipv4_and_udp_header_size]))};
    if (send_time == TimePoint{}) return;
    first_send_time_ = std::min(first_send_time_, send_time);
    ++packet_count_;
    byte_count_ += packet.size();
  }

 private:
  TrafficCounts& counts_;
  TimePoint first_send_time_ = no_deadline;
  uint64_t packet_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace

// One worker's trunks, with the bundles whose index is `trunk_index` modulo the trunk count.
class GatewayLoad::Owner {
 public:
  Owner(GatewayLoad& load, uint32_t trunk_index, EventLoop& loop)
      : load_(load),
        options_(load.options_),
        trunk_index_(trunk_index),
        schedule_(up_mix, get_down_packet_rate(options_) * options_.up_packets_per_down_packet / options_.trunk_count,
                  options_.bundle_count, trunk_index, options_.trunk_count),
        sequences_(options_.bundle_count + 1),
        transport_(
            loop, {[this](StreamId id, ByteView data) { trunks_.handle_stream_data(id, data, read_monotonic_clock()); },
                   [](StreamId) { throw std::runtime_error("the gateway has closed a trunk"); }}),
        trunks_(GroupKeyring(read_group_key_file(load.deployment_.get_directory() / group_key_file_name)), transport_,
                random_,
                {[this](ShardId shard_id) { send_claims(shard_id); },
                 [](ShardId) { throw std::runtime_error("a trunk has timed out"); },
                 [this](ByteView message) { return handle_message(message); }}) {
    for (const HeldShard& shard : load.shards_) trunks_.set_address(shard.block.shard_id, shard.trunk_address);
    if (options_.flood == FloodKind::upstream && options_.bundle_count % options_.trunk_count == trunk_index) {
      flood_schedule_.emplace(flood_mix, options_.flood_packet_rate, 1, 0, 1);
    }
  }

  void poll(TimePoint now) {
    if (load_.is_claimed()) {
      load_.up.offered_count +=
          schedule_.send_due_packets(now, [&](uint32_t index, size_t size) { send_packet(index, size, now); });
      if (flood_schedule_) {
        load_.flood_packet_count += flood_schedule_->send_due_packets(
            now, [&](uint32_t, size_t size) { send_packet(options_.bundle_count, size, {}); });
      }
    }
    trunks_.poll(now);
    transport_.flush();
  }

 private:
  void send_packet(uint32_t bundle_index, size_t size, TimePoint send_time) {
    TrunkClient& client = trunks_.get_client(load_.get_shard(bundle_index).block.shard_id);
    if (client.is_congested()) return;
    const ByteView packet = write_headers(load_.get_site_address(bundle_index), get_core_address(), send_time,
                                          MutableByteView(packet_).first(size));
    client.send_record(trunk::UpstreamPacket{BundleId{bundle_index + 1}, epoch, sequences_[bundle_index]++, packet});
  }

  void send_claims(ShardId shard_id) {
    for (uint32_t index = trunk_index_; index <= options_.bundle_count; index += options_.trunk_count) {
      if (load_.get_shard(index).block.shard_id != shard_id) continue;
      trunks_.get_client(shard_id).send_record(
          trunk::Claim{BundleId{index + 1},
                       {epoch, 0},
                       Incarnation{trunk_index_ + 1},
                       SessionId{1},
                       SubscriberAddresses{.ipv4_address = load_.get_site_address(index)},
                       std::nullopt,
                       shard_id});
    }
  }

  bool handle_message(ByteView message) {
    ArrivalCounter counter(load_.down);
    return trunk::GatewayRecords::parse_message(message, [&]<typename Record>(const Record& record) {
      if constexpr (std::is_same_v<Record, trunk::ClaimAccepted>) ++load_.claimed_count_;
      if constexpr (std::is_same_v<Record, trunk::DownstreamPacket>) counter.add_packet(record.packet);
    });
  }

  GatewayLoad& load_;
  const GatewayLoadOptions& options_;
  uint32_t trunk_index_;
  PacketSchedule schedule_;
  std::optional<PacketSchedule> flood_schedule_;
  std::vector<SequenceNumber> sequences_;
  std::array<uint8_t, max_packet_size> packet_{};
  SystemRandom random_;
  TcpTransport transport_;
  TrunkSet trunks_;
};

GatewayLoad::GatewayLoad(const Deployment& deployment, const GatewayLoadOptions& options)
    : deployment_(deployment), options_(options) {
  deployment.access_ledger([&](LedgerClient& client) {
    for (const KeyValue& entry : client.read_prefix(std::string(pool_prefix))) {
      ledger::PoolRecord pool;
      pool.ParseFromString(entry.value);
      for (const PoolBlock& block : list_pool_blocks(pool)) {
        ledger::ShardRecord record;
        record.ParseFromString(client.read_keys({make_shard_key(block.shard_id)}).at(0).value);
        if (record.holder_id() == 1)
          shards_.push_back({block, SocketAddress::parse(record.trunk_address()).value_or(SocketAddress{})});
      }
    }
  });
  if (shards_.empty()) throw std::runtime_error("gateway-0 holds no shard");
}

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
  CoreSender sender(deployment_);
  CoreRing* const ring = deployment_.get_core_router().find_ring();
  UdpReceiver geneve_receiver;
  // Returns false if no packet was queued.
  const auto receive_batch = [&] {
    ArrivalCounter counter(up);
    if (ring != nullptr) return ring->read_packets(256, [&](ByteView packet) { counter.add_packet(packet); });
    const auto datagrams = geneve_receiver.receive_batch(deployment_.get_core_router().get_geneve_socket());
    for (const ReceivedDatagram& datagram : datagrams)
      counter.add_packet(datagram.payload.subspan(geneve_position_header_size));
    return !datagrams.empty();
  };
  PacketSchedule schedule(down_mix, get_down_packet_rate(options_) / options_.core_thread_count, options_.bundle_count,
                          index, options_.core_thread_count);
  std::array<uint8_t, max_packet_size> buffer{};
  for (EventLoop loop(batch_interval / 2); !stop_token.stop_requested(); loop.run_once(distant_past)) {
    const TimePoint now = read_monotonic_clock();
    if (is_claimed()) {
      down.offered_count += schedule.send_due_packets(now, [&](uint32_t bundle_index, size_t size) {
        sender.send_packet(write_headers(get_core_address(), get_site_address(bundle_index), now,
                                         MutableByteView(buffer).first(size)));
      });
    }
    sender.flush();
    while (receive_batch()) {
    }
  }
}

void GatewayLoad::run_flood(const std::stop_token& stop_token, uint32_t index) {
  CoreSender sender(deployment_);
  PacketSchedule schedule(flood_mix, options_.flood_packet_rate / options_.flood_thread_count, options_.bundle_count,
                          index, options_.flood_thread_count);
  std::array<uint8_t, max_packet_size> buffer{};
  for (EventLoop loop(batch_interval / 2); !stop_token.stop_requested(); loop.run_once(distant_past)) {
    flood_packet_count += schedule.send_due_packets(read_monotonic_clock(), [&](uint32_t offset, size_t size) {
      const uint32_t address =
          get_site_address(options_.bundle_count + (options_.flood == FloodKind::subscriber ? 0 : 1 + offset));
      sender.send_packet(write_headers(get_core_address(), address, {}, MutableByteView(buffer).first(size)));
    });
    sender.flush();
  }
}

}  // namespace stackbond::lab
