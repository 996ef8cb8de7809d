#include "multilink/flow_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

constexpr QueueLimits limits{.target = 50ms};
constexpr size_t port_offset = 21;

// Returns the ones' complement sum of an IPv4 header, which is 0xffff if its checksum is right.
uint32_t sum_header(ByteView packet) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < 20; offset += 2) sum += boost::endian::load_big_u16(&packet[offset]);
  return (sum - 1) % 0xffff + 1;
}

Bytes make_packet(uint8_t port, size_t size = 1000, bool is_ecn_capable = false) {
  Bytes packet(size);
  packet[0] = 0x45;
  packet[1] = is_ecn_capable ? 2 : 0;
  packet[9] = 6;
  packet[port_offset] = port;
  boost::endian::store_big_u16(&packet[10], static_cast<uint16_t>(~sum_header(packet)));
  return packet;
}

class FlowQueueTest : public testing::Test, public FlowQueueListener {
 protected:
  void handle_packet_dropped(ByteView packet) override { dropped_ports.push_back(packet[port_offset]); }
  void cancel_preload(const PacketDescriptor& /*packet*/) override {}
  PayloadStatus get_preload_status(const PacketDescriptor& /*packet*/) override { return PayloadStatus::lost; }

  void enqueue_packets(int count, const Bytes& packet) {
    for (; count > 0; --count) queue.enqueue(packet, now);
  }

  // The bytes stay valid until the next packet is queued.
  QueuedPacket dequeue_packet() {
    const QueuedPacket packet = queue.dequeue(limits, now);
    if (packet) account.release_packet(packet);
    return packet;
  }

  uint8_t dequeue_port() { return dequeue_packet().get_bytes()[port_offset]; }

  // Sends one packet per millisecond while `percent` of that rate arrives. Returns the number of ECN marks.
  int run_load(int percent, int duration_ms, bool is_ecn_capable = false) {
    int mark_count = 0;
    for (int step = 0; step < duration_ms; ++step) {
      enqueue_packets((step + 1) * percent / 100 - step * percent / 100, make_packet(1, 1000, is_ecn_capable));
      now += 1ms;
      const QueuedPacket packet = dequeue_packet();
      if (!packet) continue;
      EXPECT_EQ(sum_header(packet.get_bytes()), 0xffff);
      mark_count += packet.get_bytes()[1] == 3 ? 1 : 0;
      last_sojourn = now - packet.enqueue_time;
    }
    return mark_count;
  }

  PacketPool pool{16 << 20};
  PoolAccount account{pool};
  FlowQueue queue{account, *this};
  TimePoint now{1s};
  Duration last_sojourn{};
  std::vector<uint8_t> dropped_ports;
};

// G.711 in RTP, with the sequence number 0 and a timestamp that begins with `timestamp_byte`.
Bytes make_call_packet(uint8_t timestamp_byte) {
  Bytes packet = make_packet(1, 200);
  packet[9] = 17;
  packet[28] = 0x80;
  packet[32] = timestamp_byte;
  return packet;
}

class CappedCallTest : public FlowQueueTest {
 protected:
  void SetUp() override { queue.set_flow_limits({.max_real_time_rate = 1e6}, /*rationed_rate=*/0); }

  // Returns how many of the call's packets pass at once.
  int send_call_packets(int count, uint8_t timestamp_byte = 5) {
    int passed_count = 0;
    for (; count > 0; --count) {
      now += 20ms;
      queue.enqueue(make_call_packet(timestamp_byte), now);
      queue.release_held_flows(now);
      while (const QueuedPacket packet = dequeue_packet()) passed_count += packet.enqueue_time == now ? 1 : 0;
    }
    return passed_count;
  }
};

TEST_F(CappedCallTest, ACallPassesWhileTheMeasuredCapacityIsBelowItsRate) {
  queue.set_flow_limits({.max_real_time_rate = 6400}, /*rationed_rate=*/0);
  EXPECT_EQ(send_call_packets(500), 500);
}

TEST_F(CappedCallTest, AnRtpHeaderThatHasTheVersionOfQuicIsNoHandshake) {
  send_call_packets(1, /*timestamp_byte=*/1);
  EXPECT_EQ(send_call_packets(500), 500);
}

TEST_F(CappedCallTest, AConnectionWhoseHashAgreesIn16BitsLeavesTheCallAlone) {
  const uint64_t call_hash = identify_flow(make_call_packet(5)).hash;
  Bytes syn = make_packet(0, 60);
  syn[33] = 2;
  for (uint32_t ports = 0; identify_flow(syn).hash % 65534 != call_hash % 65534; ++ports)
    boost::endian::store_big_u32(&syn[20], ports);
  send_call_packets(200);
  queue.enqueue(syn, now);
  EXPECT_EQ(send_call_packets(500), 500);
}

TEST_F(CappedCallTest, ACallPassesThousandsOfWaitingConnections) {
  Bytes syn = make_packet(0, 60);
  syn[33] = 2;
  for (uint32_t ports = 0; ports < 25'000; ++ports) {
    boost::endian::store_big_u32(&syn[20], ports);
    queue.enqueue(syn, now);
  }
  EXPECT_EQ(send_call_packets(100), 100);
}

TEST_F(FlowQueueTest, ServesANewFlowBeforeABacklog) {
  enqueue_packets(10, make_packet(1));
  for (int count = 0; count < 3; ++count) dequeue_port();
  enqueue_packets(1, make_packet(2));
  EXPECT_EQ(dequeue_port(), 2);
}

TEST_F(FlowQueueTest, MarkedPacketsTakeAtMostTwoThirdsFromOtherFlows) {
  Bytes marked = make_packet(2);
  marked[1] = 46 << 2;
  enqueue_packets(300, make_packet(1));
  enqueue_packets(300, marked);
  int marked_count = 0;
  for (int count = 0; count < 300; ++count) marked_count += dequeue_port() == 2 ? 1 : 0;
  EXPECT_NEAR(marked_count, 200, 5);
}

TEST_F(FlowQueueTest, ATunnelWithACallStaysOffSlowChannels) {
  const auto run_tunnel = [&](bool has_call) {
    for (int millisecond = 0; millisecond < 1000; ++millisecond) {
      Bytes packet = make_packet(1, has_call && millisecond % 20 == 0 ? 250 : 1450);
      packet[9] = 17;
      enqueue_packets(1, packet);
      now += 1ms;
    }
    return queue.can_preload(10'000);
  };
  EXPECT_TRUE(run_tunnel(false));
  EXPECT_FALSE(run_tunnel(true));
}

TEST_F(FlowQueueTest, KeepsArrivalOrderWhenTheDisciplineChanges) {
  size_t next_size = 1000;
  for (const QueueDiscipline discipline : {QueueDiscipline::fair, QueueDiscipline::fifo, QueueDiscipline::fair}) {
    queue.set_options({.queue_discipline = discipline});
    for (int index = 0; index < 10; ++index) {
      now += 1us;
      enqueue_packets(1, make_packet(1 + index % 2, next_size++));
    }
    queue.run_maintenance(now);
  }
  for (size_t size = 1000; size < next_size; ++size) ASSERT_EQ(dequeue_packet().size, size);
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(queue.get_direct_bytes(), 0);
  EXPECT_FALSE(queue.has_timed_packet());

  queue.run_maintenance(now);
  enqueue_packets(3, make_packet(3, max_packet_size));
  enqueue_packets(1, make_packet(4));
  queue.distribute_batch();
  EXPECT_THAT((std::array{dequeue_port(), dequeue_port()}), testing::Contains(4)) << "an empty queue becomes fair";
}

TEST_F(FlowQueueTest, KeepsArrivalOrderWithTheFifoDiscipline) {
  queue.set_options({.queue_discipline = QueueDiscipline::fifo});
  enqueue_packets(10, make_packet(1));
  enqueue_packets(1, make_packet(2));
  for (int count = 0; count < 10; ++count) EXPECT_EQ(dequeue_port(), 1);
  EXPECT_EQ(dequeue_port(), 2);
}

TEST_F(FlowQueueTest, SharesBytesEquallyBetweenFlows) {
  enqueue_packets(100, make_packet(1, 1500));
  enqueue_packets(1000, make_packet(2, 150));
  int large_count = 0;
  for (int count = 0; count < 550; ++count) large_count += dequeue_port() == 1 ? 1 : 0;
  EXPECT_NEAR(large_count, 50, 1);
}

TEST_F(FlowQueueTest, DropsFromTheLongestFlowWhenMemoryIsShort) {
  while (dropped_ports.empty()) enqueue_packets(1, make_packet(1));
  enqueue_packets(5, make_packet(2));
  EXPECT_THAT(dropped_ports, testing::AllOf(testing::SizeIs(6), testing::Each(1)));
}

TEST_F(FlowQueueTest, DropsNothingWhileABacklogDrains) {
  enqueue_packets(1000, make_packet(1));
  run_load(80, 6000);
  EXPECT_THAT(dropped_ports, testing::IsEmpty());
  EXPECT_LT(last_sojourn, 5ms);
}

TEST_F(FlowQueueTest, MarksAnEcnCapableFlowInsteadOfDropping) {
  EXPECT_GT(run_load(110, 2000, true), 0);
  EXPECT_THAT(dropped_ports, testing::IsEmpty());
}

TEST_F(FlowQueueTest, BoundsTheDelayOfAnOverloadingFlow) {
  run_load(200, 6000, true);
  EXPECT_LT(last_sojourn, 300ms);
}

TEST_F(FlowQueueTest, PreloadsOnlyBehindTheLead) {
  enqueue_packets(12, make_packet(1));
  const std::array preloaded{queue.preload_packet(10'000), queue.preload_packet(10'000), queue.preload_packet(10'000)};
  EXPECT_EQ(preloaded[2], nullptr);
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(dequeue_packet().is_preloaded);
  EXPECT_EQ(dequeue_packet().data, preloaded[0]->data);
}

TEST_F(FlowQueueTest, PreloadsWhatWasLeftToFastChannelsWhenTheirCapacityFalls) {
  enqueue_packets(101, make_packet(1));
  ASSERT_NE(queue.preload_packet(100'000), nullptr);
  queue.set_max_lead(100'000);
  EXPECT_FALSE(queue.can_preload(10'000));
  queue.set_max_lead(10'000);
  while (queue.preload_packet(10'000) != nullptr) {
  }
  EXPECT_EQ(queue.get_direct_bytes(), 10'000);
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(dequeue_packet().is_preloaded);
}

TEST_F(FlowQueueTest, ChargesAFlowForPreloadedPacketsThatMustBeSentAgain) {
  enqueue_packets(20, make_packet(1));
  while (queue.preload_packet(0) != nullptr) {
  }
  enqueue_packets(20, make_packet(2));
  int preloaded_count = 0;
  for (int count = 0; count < 20; ++count) preloaded_count += dequeue_port() == 1 ? 1 : 0;
  EXPECT_NEAR(preloaded_count, 10, 1);
}

TEST_F(FlowQueueTest, BatchesADenseFlowUntilAnotherPacketArrives) {
  queue.set_options({});
  enqueue_packets(1, make_packet(1));
  EXPECT_LE(queue.get_batch_time(), now);
  run_load(50, 2200);
  enqueue_packets(1, make_packet(1));
  ASSERT_EQ(dequeue_packet().size, 1000);
  while (dequeue_packet()) {
  }
  enqueue_packets(1, make_packet(1));
  EXPECT_EQ(queue.get_batch_time(), now + LinkOptions().batch_delay / 4);
  enqueue_packets(1, make_packet(2));
  EXPECT_LE(queue.get_batch_time(), now);
}

TEST_F(FlowQueueTest, BatchesSlowTransfersTogetherButNeverACall) {
  queue.set_options({});
  Duration longest_wait{};
  for (int step = 0; step < 4200; ++step, now += 5ms) {
    while (dequeue_packet()) {
    }
    enqueue_packets(1, make_packet(static_cast<uint8_t>(1 + step % 4), 1400));
    longest_wait = std::max(longest_wait, queue.get_batch_time() - now);
    if (step % 4 != 0) continue;
    Bytes call = make_packet(9, 200);
    call[9] = 17;
    enqueue_packets(1, call);
    EXPECT_LE(queue.get_batch_time(), now);
  }
  EXPECT_EQ(longest_wait, LinkOptions().batch_delay / 4);
}

TEST_F(FlowQueueTest, AppliesTheDelayFloorOnlyToALongHeavyFlow) {
  for (int second = 0; second < 10; ++second) {
    queue.set_delay_floor_limits({.rtt = 40ms, .first_capacity = 100'000, .steps = {{20ms, 100'000}}});
    if (second == 5) {
      EXPECT_LT(last_sojourn, 5ms);
    }
    queue.run_maintenance(now);
    for (int step = 0; step < 500; ++step) {
      queue.release_held_flows(now);
      run_load(50, 2);
    }
  }
  EXPECT_GE(last_sojourn, 20ms);
  enqueue_packets(1, make_packet(2));
  EXPECT_EQ(dequeue_port(), 2);
}

TEST_F(FlowQueueTest, RemembersAnIdleQuicConnectionUnlessThereAreHundreds) {
  const auto make_quic_packet = [](uint8_t port, bool is_handshake) {
    Bytes packet = make_packet(port);
    packet[9] = 17;
    packet[28] = is_handshake ? 0xc0 : 0x40;
    packet[32] = 1;
    return packet;
  };
  for (const int connection_count : {10, 250}) {
    for (int port = 0; port < connection_count; ++port)
      enqueue_packets(1, make_quic_packet(static_cast<uint8_t>(port), true));
    while (dequeue_packet()) {
    }
    queue.run_maintenance(now += 10s);
    enqueue_packets(1, make_quic_packet(1, false));
    EXPECT_EQ(queue.is_in_slow_start(), connection_count == 10);
  }
}

TEST_F(FlowQueueTest, KeepsEachFlowsOrderWhenThousandsOfFlowsShareKeys) {
  constexpr uint16_t flow_count = 6000;
  for (uint8_t round = 0; round < 3; ++round) {
    for (uint16_t port = 0; port < flow_count; ++port) {
      Bytes packet = make_packet(0, 60);
      boost::endian::store_big_u16(&packet[20], port);
      packet.back() = round;
      enqueue_packets(1, packet);
    }
    queue.run_maintenance(now);
  }
  std::vector<uint8_t> next_rounds(flow_count);
  while (const QueuedPacket packet = dequeue_packet())
    ASSERT_EQ(packet.get_bytes().back(), next_rounds[boost::endian::load_big_u16(&packet.get_bytes()[20])]++);
  EXPECT_THAT(next_rounds, testing::Each(3));
}

TEST(IpPacketTest, FindsTheHandshakesOfTcpAndQuicOnAnyPort) {
  Bytes packet = make_packet(1);
  EXPECT_FALSE(identify_flow(packet).is_handshake);
  packet[33] = 2;
  EXPECT_TRUE(identify_flow(packet).is_handshake);
  packet[9] = 17;
  boost::endian::store_big_u16(&packet[22], 443);
  EXPECT_FALSE(identify_flow(packet).is_handshake);
  packet[28] = 0xc3;
  for (const uint32_t version : {0U, 1U, 0x6b3343cfU, 0x12345678U}) {
    boost::endian::store_big_u32(&packet[29], version);
    packet[23] = static_cast<uint8_t>(version);
    EXPECT_EQ(identify_flow(packet).is_handshake, version == 1 || version == 0x6b3343cf) << version;
  }
}

TEST(IpPacketTest, ReadsTheExpeditedCodePointBesideTheEcnField) {
  Bytes packet = make_packet(1, 1000, true);
  EXPECT_FALSE(identify_flow(packet).is_expedited);
  packet[1] = 0xba;
  EXPECT_TRUE(identify_flow(packet).is_expedited);
  packet[0] = 0x6b;
  packet[1] = 0x20;
  EXPECT_FALSE(identify_flow(packet).is_expedited);
  packet[1] = 0xa0;
  EXPECT_TRUE(identify_flow(packet).is_expedited);
}

// The UDP datagram `identification` of the flow `port`. Its fragments have offsets 0, 1 and 2, and no offset means that
// it is whole. The last byte is the identification.
Bytes make_udp_packet(bool is_ipv6, uint8_t port, uint8_t identification, std::optional<uint8_t> offset = {}) {
  Bytes packet(offset ? 1400 : 200);
  const uint8_t has_more = offset < 2 ? 1 : 0;
  packet[0] = is_ipv6 ? 0x60 : 0x45;
  packet[is_ipv6 ? 6 : 9] = is_ipv6 && offset ? 44 : 17;
  if (offset && is_ipv6) {
    packet[40] = 17;
    packet[43] = static_cast<uint8_t>(*offset << 3 | has_more);
    packet[47] = identification;
  } else if (offset) {
    packet[5] = identification;
    packet[6] = static_cast<uint8_t>(has_more << 5);
    packet[7] = *offset;
  }
  if (offset.value_or(0) == 0) packet[is_ipv6 ? (offset ? 49 : 41) : 21] = port;
  packet.back() = identification;
  return packet;
}

TEST(FlowClassifierTest, GivesInterleavedFragmentsTheFlowsOfTheirDatagrams) {
  for (const bool is_ipv6 : {false, true}) {
    FlowClassifier classifier(1);
    const auto get_hash = [&](uint8_t port, uint8_t identification, std::optional<uint8_t> offset) {
      return classifier.classify_packet(make_udp_packet(is_ipv6, port, identification, offset)).hash;
    };
    EXPECT_NE(get_hash(1, 0, {}), get_hash(2, 0, {}));
    for (const uint8_t offset : {0, 1, 2}) {
      for (const uint8_t port : {1, 2}) EXPECT_EQ(get_hash(port, port, offset), get_hash(port, 0, {}));
    }
    // This fragment has overtaken the first one of its datagram.
    EXPECT_EQ(get_hash(2, 9, 1), get_hash(2, 0, {}));
  }
}

TEST_F(FlowQueueTest, KeepsTheOrderOfAFlowWithFragmentedDatagrams) {
  // With a first offset of 1, the first fragment has passed the previous owner.
  for (const uint8_t first_offset : {1, 0}) {
    for (const bool is_ipv6 : {false, true}) {
      const auto port = static_cast<uint8_t>(1 + first_offset);
      for (uint8_t offset = first_offset; offset < 3; ++offset)
        enqueue_packets(1, make_udp_packet(is_ipv6, port, 1, offset));
      enqueue_packets(1, make_udp_packet(is_ipv6, port, 2));
      for (uint8_t offset = first_offset; offset < 3; ++offset) EXPECT_EQ(dequeue_packet().get_bytes().back(), 1);
      EXPECT_EQ(dequeue_packet().get_bytes().back(), 2);
    }
  }
}

TEST_F(FlowQueueTest, DoesNotQueueTheRestOfADatagramBehindAnotherFragmentedFlow) {
  enqueue_packets(20, make_udp_packet(false, 1, 7, 0));
  // The first fragment has passed the previous owner.
  enqueue_packets(1, make_udp_packet(false, 2, 1, 1));
  enqueue_packets(1, make_udp_packet(false, 2, 2));
  queue.distribute_batch();
  std::vector<uint8_t> identifications;
  while (const QueuedPacket packet = dequeue_packet()) identifications.push_back(packet.get_bytes().back());
  std::erase(identifications, 7);
  EXPECT_THAT(identifications, testing::ElementsAre(1, 2));
}

TEST(IpPacketTest, MarksOnlyEcnCapableIpv6Packets) {
  Bytes packet(40);
  packet[0] = 0x60;
  EXPECT_FALSE(mark_congestion(packet));
  packet[1] = 0x1f;
  EXPECT_TRUE(mark_congestion(packet));
  EXPECT_EQ(packet[1], 0x3f);
}

TEST(PacketPoolTest, KeepsEveryGuaranteeAfterAccountsHaveFilledUpOneAfterAnother) {
  PacketPool pool(16 << 20);
  std::deque<PoolAccount> accounts;
  for (int count = 0; count < 100; ++count) accounts.emplace_back(pool);
  std::vector<PacketPtr> packets;
  for (PoolAccount& account : accounts) {
    const size_t start_count = packets.size();
    while (PacketPtr packet = account.allocate(max_packet_size)) packets.push_back(std::move(packet));
    EXPECT_GE(packets.size() - start_count, 10);
  }
}

TEST(PacketPoolTest, LeavesMemoryForANewAccountBesideGreedyOnes) {
  PacketPool pool(4 << 20);
  std::deque<PoolAccount> accounts;
  for (int count = 0; count < 20; ++count) accounts.emplace_back(pool);
  PoolAccount new_account(pool);
  std::vector<PacketPtr> packets;
  for (int round = 0; round < 1000; ++round) {
    for (PoolAccount& account : accounts) packets.push_back(account.allocate(max_packet_size));
  }
  EXPECT_EQ(packets.back(), nullptr);
  EXPECT_GT(new_account.get_limit(), pool.get_max_bytes() / 50);
  while (PacketPtr packet = new_account.allocate_from_reserve(40)) packets.push_back(std::move(packet));
  EXPECT_LE(pool.get_peak_bytes(), pool.get_max_bytes());
  packets.clear();
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

}  // namespace
}  // namespace stackbond
