#pragma once

#include <gmock/gmock.h>

#include "gateway/forwarding/forwarder.h"
#include "server/trunk_client.h"
#include "tests/support/buffered_io.h"
#include "wire/ip_packet.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// A Forwarder and the trunks of one worker, in virtual time. Bundle N has the address 100.64.0.0 + N.
class ForwarderTest : public testing::Test {
 protected:
  static constexpr ShardId first_shard{1};
  static constexpr ShardId second_shard{2};

  // Loses what is written while `is_connected` is false or the path index selects `failed_router`, as a link does.
  struct Core final : CorePort {
    void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override {
      for (CorePacket& packet : packets) {
        const bool is_expired = options.deadline != no_deadline && accepted_count && (*accepted_count)-- <= 0;
        packet.result = is_expired ? WriteResult::expired : WriteResult::written;
        if (is_expired) continue;
        if (!is_connected || failed_router == options.path_index % 2) continue;
        if (options.deadline <= filter_time) {
          ++silent_drop_count;
          continue;
        }
        const auto is_unrouted = [&](const std::optional<IpAddress>& address) {
          return unrouted_block && address && unrouted_block->contains(address->to_ipv4());
        };
        if (is_unrouted(read_ip_source(packet.packet)) || is_unrouted(read_ip_destination(packet.packet))) continue;
        if (packet.bundle_id == BundleId{}) probes.emplace_back(packet.packet.begin(), packet.packet.end());
        if (packet.bundle_id != BundleId{}) received[to_underlying(packet.bundle_id)].push_back(packet.sequence);
      }
    }
    [[nodiscard]] uint64_t get_silent_drop_count() const override { return silent_drop_count; }
    uint64_t request_drop_check() override { return ++requested_check_number; }
    [[nodiscard]] bool is_drop_check_finished(uint64_t number) const override { return number <= max_check_number; }
    void cancel_waiting_writes() override { ++cancellation_count; }
    void set_packet_rate_limit(BundleId /*bundle_id*/, uint32_t packet_rate) override { rate_limit = packet_rate; }
    void set_owner_share(BundleId id, uint32_t packet_rate) override { owner_shares[to_underlying(id)] = packet_rate; }
    void set_thread_share(uint32_t packet_rate, Duration /*burst_duration*/) override { thread_share = packet_rate; }
    [[nodiscard]] std::optional<TimePoint> find_arrival_time(size_t /*index*/) const override { return arrival_time; }

    std::optional<TimePoint> arrival_time;
    bool is_connected = true;
    bool is_returning_probes = true;
    // When the writes reach the deadline filter, which drops them without a report.
    TimePoint filter_time = distant_past;
    uint64_t silent_drop_count = 0;
    // A later drop check does not finish.
    uint64_t max_check_number = UINT64_MAX;
    uint64_t requested_check_number = 0;
    // The deadline passes after so many more packets.
    std::optional<int> accepted_count;
    std::optional<uint32_t> failed_router;
    // A reverse path check drops the packets from it.
    std::optional<PoolBlock> unrouted_block;
    int cancellation_count = 0;
    std::vector<Bytes> probes;
    std::map<uint32_t, std::vector<SequenceNumber>> received;
    uint32_t rate_limit = max_bundle_packet_rate;
    std::map<uint32_t, uint32_t> owner_shares;
    uint32_t thread_share = 0;
  };

  struct OwnedState {
    ShardId shard_id{};
    std::optional<SequenceNumber> accepted_position;
    SequenceNumber next_sequence = 0;
    SequenceNumber settled_below = 0;
  };

  // The downstream packets of one bundle and port.
  struct FlowLog {
    uint32_t sent_count = 0;
    uint32_t received_count = 0;
    uint32_t next_number = 0;
    Duration max_delay{};
  };

  ForwarderTest() {
    for (const ShardId shard_id : {first_shard, second_shard}) {
      forwarder_.open_shard(shard_id, now_);
      const IpPrefix prefix{IpAddress::from_ipv4(0x64410000 + 256 * to_underlying(shard_id)), 24};
      forwarder_.get_path_monitor().set_shard(shard_id, {{shard_id, prefix}}, {.blocks = BlockProbing::held});
      trunks_.set_address(shard_id, *SocketAddress::parse("10.0.0.1:4703"));
    }
    run_for(2s);
  }

  static IpAddress get_address(uint32_t id) { return IpAddress::from_ipv4(0x64400000 + id); }

  template <typename Record>
  void send_record(const Record& record) {
    trunks_.get_client(owned_.at(to_underlying(record.bundle_id)).shard_id).send_record(record);
  }

  void claim_bundle(uint32_t id, ShardId shard_id = first_shard, uint32_t claim_index = 0) {
    owned_[id] = {shard_id};
    send_record(trunk::Claim{BundleId{id},
                             {Epoch{1}, claim_index},
                             Incarnation{1},
                             SessionId{1},
                             {get_address(id).to_ipv4()},
                             {},
                             shard_id});
    run_for(5ms);
  }

  void send_upstream(uint32_t id, const Bytes& packet) {
    send_record(trunk::UpstreamPacket{BundleId{id}, Epoch{1}, owned_.at(id).next_sequence++, packet});
  }
  void send_upstream(uint32_t id) { send_upstream(id, make_ip_packet(get_address(id), get_address(0))); }

  // The UDP packet carries its number within the flow and its time.
  void send_downstream(uint32_t id, uint16_t port, size_t size) {
    Bytes packet = make_ip_packet(get_address(0), get_address(id), size);
    packet[9] = 17;
    ByteWriter writer(MutableByteView(packet).subspan(20));
    writer.write(uint32_t{port});
    writer.write(flows_[{id, port}].sent_count++);
    writer.write(static_cast<uint64_t>(now_.time_since_epoch().count()));
    const ByteView view = packet;
    forwarder_.handle_core_packets({&view, 1});
  }

  // Calls `offer_packets` with the index of each millisecond.
  void run_for(Duration duration, const std::function<void(int)>& offer_packets = nullptr) {
    for (int index = 0; index < duration / 1ms; ++index) {
      now_ += 1ms;
      if (offer_packets) offer_packets(index);
      trunks_.set_load({.down_packet_rate = owner_share_,
                        .is_saturated = !gateway_streams_.outputs[StreamId{owner_streams_.last_stream_id}].empty()});
      trunks_.poll(now_);
      const StreamId stream_id{owner_streams_.last_stream_id};
      if (const Bytes data = owner_streams_.take_output(stream_id); !data.empty() && is_upstream_open_) {
        acceptor_.handle_stream_data(stream_id, data, now_);
      }
      if (core_.is_returning_probes) {
        const std::vector<Bytes> probes = std::exchange(core_.probes, {});
        forwarder_.handle_core_packets(std::vector<ByteView>(probes.begin(), probes.end()));
      }
      forwarder_.poll(now_);
      Bytes& output = gateway_streams_.outputs[stream_id];
      const auto end = output.begin() + static_cast<ptrdiff_t>(std::min(output.size(), read_bytes_per_millisecond_));
      const Bytes data(output.begin(), end);
      output.erase(output.begin(), end);
      if (!data.empty()) trunks_.handle_stream_data(stream_id, data, now_);
    }
  }

  AccountTotals get_totals(uint32_t id) {
    return forwarder_.get_fence(owned_.at(id).shard_id)
        .find_bundle(BundleId{id})
        ->counters.get_account()
        .compute_totals({Incarnation{1}});
  }

  template <typename Record>
  void handle_record(const Record& record) {
    const uint32_t id = to_underlying(record.bundle_id);
    if constexpr (std::is_same_v<Record, trunk::ClaimAccepted>) {
      owned_[id].accepted_position = record.position.get_position();
    } else if constexpr (std::is_same_v<Record, trunk::Confirmation>) {
      owned_[id].settled_below = record.next_sequence;
    } else if constexpr (std::is_same_v<Record, trunk::Skip>) {
      owned_[id].settled_below = record.range.end;
    } else if constexpr (std::is_same_v<Record, trunk::DownstreamPacket>) {
      ByteReader reader(record.packet.subspan(20));
      FlowLog& flow = flows_[{id, reader.read<uint32_t>()}];
      const auto number = reader.read<uint32_t>();
      EXPECT_GE(number, std::exchange(flow.next_number, number + 1)) << "a flow was reordered";
      ++flow.received_count;
      flow.max_delay = std::max(flow.max_delay, now_ - TimePoint(Duration(reader.read<uint64_t>())));
    }
  }

  TimePoint now_{100s};
  SeededRandom random_{3};
  Core core_;
  Counters<GatewayCounter> counters_;
  PacketCapture capture_;
  BufferedStreams gateway_streams_;
  BufferedStreams owner_streams_;
  GroupKeyring group_key_{Key{1}};
  size_t read_bytes_per_millisecond_ = SIZE_MAX;
  bool is_upstream_open_ = true;
  uint32_t owner_share_ = 0;
  std::map<uint32_t, OwnedState> owned_;
  std::map<std::pair<uint32_t, uint32_t>, FlowLog> flows_;
  std::vector<ShardId> disconnected_ids_;
  Forwarder forwarder_{core_, counters_, capture_, random_};
  StreamAcceptor acceptor_{group_key_, gateway_streams_, random_,
                           [this](StreamId id, SecureStream& stream, ByteView message) {
                             return forwarder_.handle_trunk_message(id, stream, message, now_);
                           },
                           [this](StreamId id) { forwarder_.remove_trunk(id); }};
  TrunkSet trunks_{group_key_,
                   owner_streams_,
                   random_,
                   {[](ShardId) {}, [this](ShardId id) { disconnected_ids_.push_back(id); },
                    [this](ByteView message) {
                      return trunk::GatewayRecords::parse_message(
                          message, [this](const auto& record) { handle_record(record); });
                    }}};
};

}  // namespace stackbond
