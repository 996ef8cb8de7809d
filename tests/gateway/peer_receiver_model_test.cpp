// A PeerReceiver between a model of the core and of one forwarding gateway. The reference is the order in which the
// core has sent each flow's packets.

#include <gmock/gmock.h>

#include <random>

#include "gateway/peer/peer_receiver.h"
#include "gateway/shard/shard_record_copy.h"
#include "tests/support/buffered_io.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

class ReceiverModel {
  // The other members' initializers draw from it.
  std::mt19937_64 random_;

 public:
  // `detour` reaches the core port through the other zone's router.
  enum class Route : uint8_t { direct, detour, forwarder };

  static constexpr TimePoint start_time{100s};

  explicit ReceiverModel(uint64_t seed) : random_(seed) {
    BufferedStreams hello_streams;
    const SecureStream client(options_.group_key, StreamPurpose::standby, hello_streams, StreamId{1}, key_random_);
    EXPECT_TRUE(stream_.handle_data(hello_streams.take_output(StreamId{1}), [](ByteView) { return true; }));
  }

  Duration draw_duration(Duration limit) { return Duration(random_() % (limit.count() + 1)); }
  bool draw_chance(uint64_t period) { return random_() % period == 0; }

  // The forwarder has queued its packets since `time`, and the handover arrives one link delay later.
  void hand_over(TimePoint time) { handover_time_ = time + link_delay; }

  // Returns the number of dropped packets.
  uint64_t run_until(TimePoint end_time) {
    for (uint8_t flow = 1; flow <= flow_count; ++flow) send_flow(flow, end_time);
    for (TimePoint now = start_time; now < end_time + 2s; now += 1ms) {
      context_.now = now;
      context_.health.set_time(now);
      poll_forwarder(now);
      poll_receiver(now);
    }
    const uint64_t dropped_count = context_.counters[GatewayCounter::misrouted_packets];
    EXPECT_EQ(passed_count_ + dropped_count, sent_count_);
    EXPECT_FALSE(receiver_.is_tracking());
    return dropped_count;
  }

  // From the forwarder to the receiver, and back.
  Duration link_delay = draw_duration(15ms);
  Duration return_delay = link_delay;
  // Of the core's path to the forwarder.
  Duration path_skew{};
  bool has_pauses = draw_chance(2);
  std::map<TimePoint, Route> routes{{distant_past, Route::direct}};
  // The forwarder connects no sooner.
  TimePoint commit_time = distant_past;
  // Its messages that would arrive within one of these intervals arrive at the interval's end.
  std::map<TimePoint, TimePoint> link_stalls;

 private:
  static constexpr uint8_t flow_count = 6;
  static constexpr GatewayId forwarder_id{2};

  void send_flow(uint8_t flow, TimePoint end_time) {
    const Duration interval = 500us + draw_duration(19ms);
    uint32_t number = 0;
    for (TimePoint time = start_time + draw_duration(interval); time < end_time; time += interval, ++sent_count_) {
      Bytes bytes = make_ip_packet(IpAddress::from_ipv4(flow), IpAddress::from_ipv4(1));
      boost::endian::store_big_u32(&bytes[bytes.size() - 4], ++number);
      const Route route = std::prev(routes.upper_bound(time))->second;
      bytes[8] = route == Route::detour ? 62 : 63;
      if (route == Route::forwarder) {
        forwarder_packets_.emplace(time + path_skew, bytes);
      } else {
        core_packets_.emplace(time + (route == Route::detour ? link_delay : 0s), bytes);
      }
      if (has_pauses && draw_chance(5)) time += draw_duration(200ms);
    }
  }

  [[nodiscard]] uint64_t encode_forwarder_time(TimePoint time) const { return peer::encode_time(time + clock_offset_); }

  // Returns the arrival time.
  TimePoint send_record(TimePoint now, const auto& record) {
    TimePoint time = now + link_delay;
    for (const auto& [stall_start_time, stall_end_time] : link_stalls) {
      if (time >= stall_start_time) time = std::max(time, stall_end_time);
    }
    return messages_.emplace(time, peer::ForwarderRecords::encode_message(record))->first;
  }

  // It connects in three round trips, and ends when it has no packets left. Only after a handover it sends them
  // before the answer to its first marker.
  void poll_forwarder(TimePoint now) {
    const bool has_packet = !forwarder_packets_.empty() && forwarder_packets_.begin()->first <= now;
    const bool follows_handover = handover_time_ <= now && now < std::max(handover_time_, commit_time) + 200ms;
    if (has_packet || follows_handover) input_time_ = now;
    if (connection_time_ == no_deadline && input_time_ == now && now >= commit_time && stream_id_ == StreamId{})
      connection_time_ = now + 3 * (link_delay + return_delay);
    if (now < connection_time_ || stream_id_ == StreamId{}) return;
    if (now >= next_marker_time_) {
      next_marker_time_ = now + peer::marker_interval;
      const TimePoint watermark = has_packet ? forwarder_packets_.begin()->first : now;
      const TimePoint time =
          send_record(now, peer::Marker{encode_forwarder_time(now), static_cast<uint64_t>(get_reverse_offset().count()),
                                        encode_forwarder_time(watermark)});
      measured_time_ = std::min(measured_time_, has_handover_ ? now : time + return_delay);
    }
    if (now < measured_time_) return;
    for (; !forwarder_packets_.empty() && forwarder_packets_.begin()->first <= now;
         forwarder_packets_.erase(forwarder_packets_.begin())) {
      const auto& [time, bytes] = *forwarder_packets_.begin();
      const uint64_t arrival_time = encode_forwarder_time(time);
      send_record(now, peer::ForwardedPacket{BundleId{1}, {}, arrival_time, arrival_time, false, 1, bytes});
    }
    if (now < input_time_ + 400ms) return;
    send_record(now, peer::ForwardingEnd{});
    connection_time_ = measured_time_ = no_deadline;
  }

  [[nodiscard]] Duration get_reverse_offset() const { return clock_offset_ + return_delay; }

  void poll_receiver(TimePoint now) {
    if (now >= handover_time_ && !std::exchange(has_handover_, true)) {
      peer::ClockOffsetRange clock_offset;
      clock_offset.add_message(encode_forwarder_time(now - link_delay), get_reverse_offset(), now);
      receiver_.expect_forwarder(forwarder_id, clock_offset);
    }
    if (now < commit_time) receiver_.restart_connection_timeout();
    for (; !core_packets_.empty() && core_packets_.begin()->first <= now; core_packets_.erase(core_packets_.begin()))
      receiver_.add_core_packet(BundleId{1}, core_packets_.begin()->second, core_packets_.begin()->first);
    context_.core_watermark = now;
    if (connection_time_ != no_deadline && now >= connection_time_ - return_delay && stream_id_ == StreamId{}) {
      stream_id_ = StreamId{++connection_count_};
      receiver_.add_connection(stream_id_, stream_, {ShardId{1}, forwarder_id});
    }
    receive_messages(now);
    receiver_.poll();
    output_.take_packets(output_.size(), [this](const TimedPacket& packet) {
      const uint32_t number = boost::endian::load_big_u32(&packet.bytes[packet.bytes.size() - 4]);
      EXPECT_GT(number, std::exchange(last_numbers_[packet.bytes[15]], number)) << "flow " << int{packet.bytes[15]};
      ++passed_count_;
    });
  }

  // What is in flight when the receiver closes a silent connection never reaches it.
  void receive_messages(TimePoint now) {
    for (; !messages_.empty() && messages_.begin()->first <= now && receiver_.has_connection(stream_id_);
         messages_.erase(messages_.begin())) {
      if (!receiver_.handle_message(stream_id_, stream_, messages_.begin()->second))
        receiver_.handle_stream_closed(stream_id_);
    }
    if (stream_id_ == StreamId{} || receiver_.has_connection(stream_id_)) return;
    for (const auto& [time, message] : std::exchange(messages_, {}))
      sent_count_ -= message[0] == peer::ForwarderRecords::get_type<peer::ForwardedPacket>() ? 1 : 0;
    stream_id_ = {};
    connection_time_ = measured_time_ = no_deadline;
  }

  Duration clock_offset_ = draw_duration(50s) - 25s;
  GatewayOptions options_{.gateway_id = GatewayId{1}, .group_key = Key{1}, .zone = "east"};
  MemoryStore store_;
  BufferedStreams streams_;
  SeededRandom key_random_{1};
  BufferedCorePort core_port_;
  StreamAcceptor acceptor_{options_.group_key, streams_, key_random_, {}, [](StreamId) {}};
  ShardContext context_{options_, store_, streams_, acceptor_, key_random_, core_port_};
  ShardRecordCopy record_{store_, ShardId{1}};
  ShardCounters counters_{context_, ShardId{1}, record_};
  DownstreamQueue output_{context_, counters_};
  PeerReceiver receiver_{start_clock(), ShardId{1}, counters_, output_};
  SecureStream stream_{options_.group_key, std::nullopt, streams_, StreamId{1}, key_random_};

  ShardContext& start_clock() {
    context_.now = start_time;
    context_.health.set_time(start_time);
    return context_;
  }

  // By their arrival times.
  std::multimap<TimePoint, Bytes> core_packets_;
  std::multimap<TimePoint, Bytes> forwarder_packets_;
  std::multimap<TimePoint, Bytes> messages_;
  TimePoint handover_time_ = no_deadline;
  bool has_handover_ = false;
  TimePoint input_time_ = distant_past;
  TimePoint connection_time_ = no_deadline;
  TimePoint measured_time_ = no_deadline;
  TimePoint next_marker_time_ = distant_past;
  StreamId stream_id_{};
  uint64_t connection_count_ = 0;
  std::map<uint8_t, uint32_t> last_numbers_;
  uint64_t sent_count_ = 0;
  uint64_t passed_count_ = 0;
};

using Route = ReceiverModel::Route;
constexpr uint64_t model_seed_count = 500;

// The ledger may be slow, the core may follow late and through the previous holder's zone, and the forwarded packets
// may wait for TCP's slow start.
TEST(PeerReceiverModelTest, PlannedHandoverLosesAndReordersNothing) {
  for (uint64_t seed = 0; seed < model_seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ReceiverModel model(seed);
    // Without its pauses, a flow shows even a skew that nothing has measured.
    if (!model.has_pauses) {
      model.return_delay = model.draw_duration(15ms);
      model.path_skew = model.draw_duration(15ms);
    }
    model.hand_over(ReceiverModel::start_time);
    model.commit_time = ReceiverModel::start_time + 40ms + model.draw_duration(model.draw_chance(4) ? 1500ms : 60ms);
    const TimePoint change_time = model.commit_time + model.draw_duration(model.draw_chance(2) ? 300ms : 20ms);
    model.routes = {{distant_past, Route::forwarder}, {change_time, Route::detour}};
    const Duration max_detour_duration = model.draw_chance(8) ? 3s : model.draw_chance(2) ? 100ms : 10ms;
    const TimePoint direct_time = change_time + model.draw_duration(max_detour_duration);
    model.routes[direct_time] = Route::direct;
    const TimePoint first_message_time = model.commit_time + 4 * model.link_delay + 3 * model.return_delay;
    model.link_stalls[first_message_time + 3ms] = first_message_time + model.draw_duration(150ms);
    EXPECT_EQ(model.run_until(direct_time + 300ms), 0);
  }
}

// The forwarder connects only once it has packets, and its link stalls for up to twice the timeout.
TEST(PeerReceiverModelTest, RouteLossesAndStallsReorderNothingAndCountEveryDrop) {
  uint64_t dropped_count = 0;
  for (uint64_t seed = 0; seed < model_seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ReceiverModel model(seed);
    TimePoint time = ReceiverModel::start_time + 100ms;
    for (int count = 0; count < 4; ++count) {
      model.routes[time] = Route::forwarder;
      if (model.draw_chance(3)) {
        const TimePoint stall_time = time + model.draw_duration(200ms);
        model.link_stalls[stall_time] = stall_time + model.draw_duration(2 * peer::silence_timeout);
      }
      time += 1ms + model.draw_duration(model.draw_chance(2) ? 40ms : 300ms);
      model.routes[time] = Route::direct;
      // docs/guarantees.md excludes three changes within this time.
      time += (model.has_pauses ? 120ms : 61ms) + model.draw_duration(800ms);
    }
    dropped_count += model.run_until(time);
  }
  EXPECT_GT(dropped_count, 0);
}

}  // namespace
}  // namespace stackbond
