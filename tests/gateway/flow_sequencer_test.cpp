#include "gateway/peer/flow_sequencer.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/support/buffered_io.h"

namespace stackbond {
namespace {

using SourceId = FlowSequencer::SourceId;
using testing::ElementsAre;
using testing::IsEmpty;

// The bundle identifier of a packet is its number within its flow.
class SequencerHarness final : public FlowSequencer::Output {
 public:
  explicit SequencerHarness(bool has_detours = false) : sequencer(memory, history, *this, has_detours) {}

  void accept_packet(const TimedPacket& packet) override {
    accepted[packet.bytes[15]].push_back(to_underlying(packet.bundle_id));
  }
  void drop_packet(const TimedPacket& packet) override { dropped.push_back(to_underlying(packet.bundle_id)); }

  void add_packet(SourceId source, uint8_t flow, uint32_t number, TimePoint time, uint8_t hop_count = 0) {
    const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(flow), IpAddress::from_ipv4(1));
    sequencer.add_packet(source, {BundleId{number}, bytes, time - 1ms, time, /*is_stale=*/false, hop_count});
  }

  void advance_to(TimePoint time, std::initializer_list<SourceId> sources) {
    sequencer.set_watermark(SourceId::core_port, time);
    for (const SourceId source : sources) sequencer.set_watermark(source, time);
    sequencer.poll(time);
  }

  PeerMemoryUse memory;
  FlowHistory history;
  FlowSequencer sequencer;
  std::map<uint8_t, std::vector<uint32_t>> accepted;
  std::vector<uint32_t> dropped;
};

constexpr TimePoint sequencer_start{10s};

TEST(FlowSequencerTest, DirectPacketWaitsForTheForwardersWatermark) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 2, sequencer_start);
  harness.advance_to(sequencer_start + 1s, {});
  EXPECT_THAT(harness.accepted, IsEmpty());
  harness.add_packet(peer, 1, 1, sequencer_start);
  harness.advance_to(sequencer_start + 1s, {peer});
  harness.add_packet(SourceId::core_port, 1, 3, sequencer_start + 1s);
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2, 3));
}

TEST(FlowSequencerTest, ReleasesEverythingWhenTheLastForwarderLeaves) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 1, sequencer_start);
  harness.sequencer.remove_source(peer);
  harness.add_packet(SourceId::core_port, 1, 2, sequencer_start);
  harness.advance_to(sequencer_start, {});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2));
  EXPECT_FALSE(harness.sequencer.is_tracking());
  EXPECT_EQ(harness.memory.byte_count + harness.memory.flow_count, 0);
}

TEST(FlowSequencerTest, DropsAPacketOnlyIfADoubtfulOneHasPassedIt) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  for (const uint8_t flow : {1, 2}) {
    harness.add_packet(peer, flow, 1, sequencer_start);
    harness.add_packet(SourceId::core_port, flow, 2, sequencer_start + 1s);
  }
  harness.add_packet(peer, 2, 3, sequencer_start + 1s);
  for (const uint8_t flow : {1, 2}) harness.add_packet(peer, flow, 4, sequencer_start + 1010ms);
  harness.advance_to(sequencer_start + 2s, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2, 4));
  EXPECT_THAT(harness.accepted[2], ElementsAre(1, 3, 4));
  EXPECT_THAT(harness.dropped, ElementsAre(2));
}

// Only the flow's last packet tells the first case from the second.
TEST(FlowSequencerTest, LaterPacketOfThePreviousSourceIsATailUnlessTheFlowStaysThere) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  for (const uint8_t flow : {1, 2}) harness.add_packet(peer, flow, 1, sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 3, sequencer_start + 5ms);
  harness.add_packet(peer, 1, 2, sequencer_start + 10ms);
  harness.add_packet(SourceId::core_port, 1, 4, sequencer_start + 15ms);
  harness.add_packet(SourceId::core_port, 2, 2, sequencer_start + 5ms);
  harness.add_packet(peer, 2, 3, sequencer_start + 10ms);
  harness.advance_to(sequencer_start + 100ms, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(harness.accepted[2], ElementsAre(1, 2, 3));
}

TEST(FlowSequencerTest, MeasuredDelayOfTheCoreDoesNotAddToTheSkew) {
  SequencerHarness harness;
  const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  harness.sequencer.set_core_delay(30ms);
  harness.sequencer.add_core_packet(BundleId{3}, bytes, sequencer_start + 50ms);
  const SourceId peer = harness.sequencer.add_source(sequencer_start + 50ms);
  harness.add_packet(peer, 1, 1, sequencer_start, /*hop_count=*/1);
  harness.advance_to(sequencer_start + 100ms, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(3));
  EXPECT_THAT(harness.dropped, ElementsAre(1));
}

// The forwarder delivers late, and the flow's return cannot be told from a tail within the first 30 ms.
TEST(FlowSequencerTest, FlowThatGoesOnAtItsSourceHasOvertakenTheForwardedPackets) {
  SequencerHarness harness;
  harness.add_packet(SourceId::core_port, 1, 3, sequencer_start + 29ms);
  const SourceId peer = harness.sequencer.add_source(sequencer_start + 29ms);
  harness.add_packet(peer, 1, 1, sequencer_start);
  harness.add_packet(peer, 1, 2, sequencer_start + 28500us);
  harness.add_packet(SourceId::core_port, 1, 4, sequencer_start + 35ms);
  harness.advance_to(sequencer_start + 100ms, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(3, 4));
  EXPECT_THAT(harness.dropped, ElementsAre(1, 2));
}

// The first forwarded packet shows that the flow came from the forwarder, although it pauses just after its return.
TEST(FlowSequencerTest, OvertakenPacketMeansThatItsSuccessorsAreNoLaterRoute) {
  SequencerHarness harness;
  harness.add_packet(SourceId::core_port, 1, 4, sequencer_start + 50ms);
  const SourceId peer = harness.sequencer.add_source(sequencer_start + 50ms);
  harness.add_packet(peer, 1, 1, sequencer_start, /*hop_count=*/1);
  harness.add_packet(peer, 1, 2, sequencer_start + 30ms, /*hop_count=*/1);
  harness.add_packet(peer, 1, 3, sequencer_start + 49ms, /*hop_count=*/1);
  harness.advance_to(sequencer_start + 200ms, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(4));
  EXPECT_THAT(harness.dropped, ElementsAre(1, 2, 3));
}

TEST(FlowSequencerTest, PacketFromASlowLinkDoesNotPassThoseOfAnUnknownFlow) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 1, sequencer_start);
  const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  harness.sequencer.add_packet(
      peer, {BundleId{2}, bytes, sequencer_start - 100ms, sequencer_start + 200ms, /*is_stale=*/true});
  harness.advance_to(sequencer_start + 1s, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1));
  EXPECT_THAT(harness.dropped, ElementsAre(2));
}

// The forwarder's path takes up to 20 ms. Flow 1 was busy at the core port before then, and flow 2 was not.
TEST(FlowSequencerTest, FlowThatResumesAtItsSourceIsNoTailOfAPacketFromASlowerPath) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_source(sequencer_start);
  for (const uint8_t flow : {1, 2}) harness.add_packet(SourceId::core_port, flow, 1, sequencer_start);
  harness.advance_to(sequencer_start + 1s, {peer});
  harness.add_packet(SourceId::core_port, 1, 2, sequencer_start + 990ms);
  harness.add_packet(SourceId::core_port, 1, 3, sequencer_start + 1005ms);
  harness.add_packet(SourceId::core_port, 2, 3, sequencer_start + 1005ms);
  for (const auto& [flow, number] : {std::pair(1U, 4U), std::pair(2U, 2U)}) {
    const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(flow), IpAddress::from_ipv4(1));
    harness.sequencer.add_packet(peer, {BundleId{number}, bytes, sequencer_start + 1s, sequencer_start + 1020ms});
  }
  harness.advance_to(sequencer_start + 2s, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(harness.accepted[2], ElementsAre(1, 3));
  EXPECT_THAT(harness.dropped, ElementsAre(2));
}

// The flow is at the core port, moves to the predecessor for one packet, and returns.
TEST(FlowSequencerTest, ReturnedPacketShowsThatThePredecessorHasNoTail) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 3, sequencer_start + 5ms);
  harness.add_packet(SourceId::core_port, 1, 5, sequencer_start + 45ms);
  const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  for (const uint32_t number : {1, 2})
    harness.sequencer.add_returned_packet(peer, {BundleId{number}, bytes, sequencer_start - 50ms, sequencer_start});
  harness.add_packet(peer, 1, 4, sequencer_start + 25ms, /*hop_count=*/1);
  harness.advance_to(sequencer_start + 1s, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1, 2, 3, 4, 5));
}

// The predecessor's packet has arrived first, over a faster path.
TEST(FlowSequencerTest, PacketFromASlowerPathMayPrecedeWhatThePredecessorHasDelivered) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  const TimedPacket packet{BundleId{1}, bytes, sequencer_start - 50ms, sequencer_start - 30ms};
  const uint64_t hash = harness.sequencer.assume_delivery(packet, sequencer_start).value();
  harness.sequencer.add_packet(SourceId::core_port, packet);
  harness.sequencer.set_delivery_time(hash, sequencer_start - 40ms);
  harness.advance_to(sequencer_start + 1s, {peer});
  EXPECT_THAT(harness.dropped, ElementsAre(1));
}

// An earlier release reports nothing.
TEST(FlowSequencerTest, PacketFromBeforeAHandoverPassesOnlyAfterThePredecessorsReport) {
  SequencerHarness harness;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  for (const uint8_t flow : {1, 2, 3}) {
    const Bytes bytes = make_ip_packet(IpAddress::from_ipv4(flow), IpAddress::from_ipv4(1));
    const TimedPacket packet{BundleId{flow}, bytes, sequencer_start - 51ms, sequencer_start - 50ms};
    const uint64_t hash = harness.sequencer.assume_delivery(packet, sequencer_start).value();
    harness.sequencer.add_packet(SourceId::core_port, packet);
    if (flow != 3) harness.sequencer.set_delivery_time(hash, sequencer_start - (flow == 1 ? 55ms : 45ms));
  }
  harness.advance_to(sequencer_start + 1s, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(1));
  EXPECT_THAT(harness.dropped, ElementsAre(2, 3));
}

TEST(FlowSequencerTest, KnowsWhichFlowsHavePassedBeforeAForwarderConnects) {
  SequencerHarness harness;
  harness.add_packet(SourceId::core_port, 2, 1, sequencer_start - 10ms);
  harness.add_packet(SourceId::core_port, 1, 2, sequencer_start + 10ms);
  const SourceId peer = harness.sequencer.add_source(sequencer_start + 20ms);
  harness.add_packet(peer, 1, 1, sequencer_start, /*hop_count=*/1);
  harness.add_packet(peer, 2, 2, sequencer_start, /*hop_count=*/1);
  harness.advance_to(sequencer_start + 200ms, {peer});
  EXPECT_THAT(harness.accepted[1], ElementsAre(2));
  EXPECT_THAT(harness.accepted[2], ElementsAre(1, 2));
  EXPECT_THAT(harness.dropped, ElementsAre(1));
}

TEST(FlowSequencerTest, KeepsTheArrivalOrderOfAFlowWhoseHopLimitAlternates) {
  SequencerHarness harness(/*has_detours=*/true);
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < 200; ++number) {
    const TimePoint time = sequencer_start + number * 1ms;
    bytes[8] = 60 + number % 2;
    harness.sequencer.add_core_packet(BundleId{numbers.emplace_back(number)}, bytes, time);
    harness.advance_to(time, {peer});
  }
  EXPECT_EQ(harness.accepted[1], numbers);
}

TEST(FlowSequencerTest, KeepsTheArrivalOrderOfBurstsWhoseHopLimitAlternates) {
  SequencerHarness harness(/*has_detours=*/true);
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  Bytes bytes = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(1));
  std::vector<uint32_t> numbers;
  for (uint32_t step = 0; step < 600; ++step) {
    const TimePoint time = sequencer_start + step * 1ms;
    bytes[8] = 61 - step % 2;
    if (step % 200 < 10) harness.sequencer.add_core_packet(BundleId{numbers.emplace_back(step)}, bytes, time);
    harness.advance_to(time, {peer});
  }
  EXPECT_EQ(harness.accepted[1], numbers);
}

TEST(FlowSequencerTest, DropsAPacketThatHasWaitedTooLong) {
  SequencerHarness harness;
  harness.sequencer.add_predecessor(sequencer_start);
  harness.add_packet(SourceId::core_port, 1, 1, sequencer_start);
  harness.advance_to(sequencer_start + FlowSequencer::max_packet_age + 1ms, {});
  EXPECT_THAT(harness.dropped, ElementsAre(1));
}

TEST(FlowSequencerTest, FlowsShareAnEntryWhileTheTableIsFull) {
  SequencerHarness harness;
  harness.memory.flow_count = PeerMemoryUse::max_flow_count;
  const SourceId peer = harness.sequencer.add_predecessor(sequencer_start);
  for (uint8_t flow = 1; flow <= 3; ++flow) harness.add_packet(SourceId::core_port, flow, 7, sequencer_start);
  EXPECT_EQ(harness.memory.flow_count, PeerMemoryUse::max_flow_count + 1);
  harness.advance_to(sequencer_start + 1s, {peer});
  EXPECT_EQ(harness.accepted.size(), 3);
}

// Flows move at random among the core port and two forwarders. Each path has its own delay in the core, and each
// forwarder its own delay to the holder. With `has_short_routes`, every second route lasts for under 150 ms. Returns
// the number of packets.
size_t run_random_route_changes(SequencerHarness& harness, uint64_t seed, bool has_short_routes, Duration max_skew) {
  struct Source {
    SourceId id{};
    Duration skew{};
    Duration link_delay{};
    // Flows and numbers, by their arrival at the first gateway.
    std::multimap<TimePoint, std::pair<uint8_t, uint32_t>> packets;
  };
  std::mt19937_64 random(seed);
  const auto draw_duration = [&](Duration limit) { return static_cast<int>(random() % (limit / 1ms + 1)) * 1ms; };
  std::array sources{
      Source{harness.sequencer.add_predecessor(sequencer_start), draw_duration(max_skew), draw_duration(20ms)},
      Source{harness.sequencer.add_source(sequencer_start), draw_duration(max_skew), draw_duration(20ms)},
      Source{SourceId::core_port, draw_duration(max_skew)}};
  constexpr TimePoint last_change_time = sequencer_start + 2s;
  size_t packet_count = 0;
  for (uint8_t flow = 1; flow <= 4; ++flow) {
    const Duration interval = 1ms + draw_duration(19ms);
    size_t source_index = 0;
    TimePoint change_time = sequencer_start + 150ms + draw_duration(500ms);
    bool is_short = false;
    uint32_t number = 0;
    for (TimePoint time = sequencer_start; time < last_change_time + 400ms; time += interval, ++packet_count) {
      if (time > change_time && (time < last_change_time || is_short)) {
        source_index = random() % sources.size();
        is_short = has_short_routes && !is_short;
        change_time = time + (is_short ? draw_duration(150ms) : 150ms + draw_duration(300ms));
      }
      sources[source_index].packets.emplace(time + sources[source_index].skew, std::pair(flow, number++));
    }
  }
  for (TimePoint now = sequencer_start; now < last_change_time + 1s; now += 1ms) {
    for (auto& [id, skew, link_delay, packets] : sources) {
      for (; !packets.empty() && packets.begin()->first <= now - link_delay; packets.erase(packets.begin())) {
        const auto& [time, packet] = *packets.begin();
        harness.add_packet(id, packet.first, packet.second, time);
      }
      harness.sequencer.set_watermark(id, now - link_delay);
    }
    harness.sequencer.poll(now);
  }
  return packet_count;
}

size_t count_ordered_packets(const SequencerHarness& harness) {
  size_t count = 0;
  for (const auto& [flow, numbers] : harness.accepted) {
    EXPECT_EQ(std::ranges::adjacent_find(numbers, std::greater_equal()), numbers.end()) << "flow " << int{flow};
    count += numbers.size();
  }
  return count;
}

TEST(FlowSequencerTest, RouteChangesLoseAndReorderNothing) {
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SequencerHarness harness;
    const size_t packet_count =
        run_random_route_changes(harness, seed, /*has_short_routes=*/false, FlowSequencer::max_path_skew);
    EXPECT_EQ(count_ordered_packets(harness), packet_count);
  }
}

TEST(FlowSequencerTest, FlappingRoutesReorderNothingAndCountEveryDrop) {
  size_t dropped_count = 0;
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SequencerHarness harness;
    const size_t packet_count = run_random_route_changes(harness, seed, /*has_short_routes=*/true, /*max_skew=*/0ms);
    EXPECT_EQ(count_ordered_packets(harness) + harness.dropped.size(), packet_count);
    dropped_count += harness.dropped.size();
  }
  EXPECT_GT(dropped_count, 0);
}

}  // namespace
}  // namespace stackbond
