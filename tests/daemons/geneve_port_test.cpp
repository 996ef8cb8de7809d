#include "gateway/daemon/geneve_port.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "tests/net/private_network.h"
#include "wire/geneve.h"

namespace stackbond {
namespace {

TEST(GenevePortTest, KeepsTheOrderOfEachBundle) {
  const UdpSocket core({.local_address = parse_address("127.0.0.1:0")});
  GenevePort port(parse_address("127.0.0.1:0"), core.get_local_address());
  const std::array payloads{Bytes(40, 0x45), Bytes(52, 0x45), Bytes(101, 0x45), Bytes(1500, 0x45)};
  SeededRandom random(1);
  std::vector<CorePacket> packets;
  std::map<BundleId, std::vector<SequenceNumber>> expected;
  for (SequenceNumber sequence = 0; sequence < 200; ++sequence) {
    const BundleId bundle_id{static_cast<uint32_t>(random.generate_uint64() % 20 * 256 + 1)};
    packets.push_back({bundle_id, Epoch{1}, sequence, payloads[random.generate_uint64() % payloads.size()]});
    expected[bundle_id].push_back(sequence);
  }
  port.write_packets(packets, {});
  EXPECT_TRUE(
      std::ranges::all_of(packets, [](const CorePacket& packet) { return packet.result == WriteResult::written; }));
  std::map<BundleId, std::vector<SequenceNumber>> received;
  for (const StoredDatagram& stored : receive_datagrams(core, packets.size())) {
    const GeneveDatagram datagram = parse_geneve_datagram(stored.payload).value_or(GeneveDatagram{});
    const GenevePosition position = datagram.position.value_or(GenevePosition{});
    EXPECT_EQ(datagram.packet.size(), packets.at(position.sequence).packet.size());
    received[position.bundle_id].push_back(position.sequence);
  }
  EXPECT_EQ(received, expected);
}

TEST_F(PrivateNetworkTest, GenevePortReportsRejectedPacketsAsNotWritten) {
  GenevePort port(parse_address("127.0.0.1:0"), parse_address("192.0.2.1:6081"));
  const Bytes payload(1400, 0x45);
  std::vector packets(3000, CorePacket{.packet = payload, .result = WriteResult::written});
  port.write_packets(packets, {});
  EXPECT_TRUE(
      std::ranges::none_of(packets, [](const CorePacket& packet) { return packet.result == WriteResult::written; }));
}

TEST(GenevePortTest, ReadsOnlyFromTheRemoteAddress) {
  GenevePort port(parse_address("127.0.0.1:0"), parse_address("127.0.0.2:6081"));
  for (const uint8_t host : {3, 2}) {
    const UdpSocket socket({.local_address = {IpAddress::from_ipv4(0x7f000000 + host), 0}});
    UdpSender sender(socket);
    sender.send_datagram({.remote = port.get_local_address()}, Bytes{host});
    sender.send_datagram({.remote = port.get_local_address()}, Bytes{0, 0, 0x08, 0, 0, 0, 0, 0, 0x45, host});
    sender.flush();
  }
  EventLoop loop;
  std::vector<Bytes> packets;
  loop.add_descriptor(port.get_descriptor(), [&] {
    port.read_packets(64, [&](std::span<const ByteView> batch) {
      for (const ByteView packet : batch) packets.emplace_back(packet.begin(), packet.end());
    });
  });
  ASSERT_TRUE(run_until(loop, [&] { return !packets.empty(); }));
  EXPECT_THAT(packets, testing::ElementsAre(Bytes{0x45, 2}));
}

class GeneveRingTest : public PrivateNetworkTest, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr uint32_t ring_size = 128 << 10;

  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    core_.emplace(UdpSocket({.local_address = parse_address(GetParam()), .is_fragmentation_allowed = true}));
    port_.emplace(parse_address(GetParam()), core_->get_socket().get_local_address());
    try {
      port_->open_receive_ring(ring_size);
    } catch (const std::system_error& error) {
      EXPECT_THAT(error.code().value(), testing::AnyOf(EPERM, ENOSYS)) << error.what();
      GTEST_SKIP() << "the kernel refuses a BPF socket filter";
    }
  }

  // Consecutive packets of one size leave as a GSO batch.
  void send_packets(const std::vector<Bytes>& packets) {
    for (const Bytes& packet : packets) {
      const GeneveDatagram datagram{.packet = packet};
      write_geneve_datagram(datagram, core_->get_sender().append_datagram({.remote = port_->get_local_address()},
                                                                          get_geneve_size(datagram)));
    }
    EXPECT_THAT(core_->get_sender().flush(), testing::IsEmpty());
  }

  // Reads until `count` packets have arrived or have been dropped.
  std::vector<Bytes> receive_packets(size_t count) {
    std::vector<Bytes> packets;
    EventLoop loop;
    loop.add_descriptor(port_->get_descriptor(), [&] {
      port_->read_packets(8, [&](std::span<const ByteView> batch) {
        for (const ByteView packet : batch) packets.emplace_back(packet.begin(), packet.end());
      });
    });
    EXPECT_TRUE(run_until(loop, [&] { return packets.size() + (drop_count_ += port_->take_drop_count()) >= count; }));
    return packets;
  }

  std::optional<UdpEndpoint> core_;
  std::optional<GenevePort> port_;
  uint64_t drop_count_ = 0;
};

// The series wraps the ring several times. 1,500 bytes are fragmented.
TEST_P(GeneveRingTest, DeliversBatchesAndFragmentsInOrder) {
  SeededRandom random(1);
  for (int round = 0; round < 20; ++round) {
    std::vector<Bytes> packets;
    for (const size_t size : {1, 1500, 1500, 1200, 90, 700}) {
      for (uint64_t count = 1 + random.generate_uint64() % 8; count > 0; --count) {
        random.fill_bytes(packets.emplace_back(size));
        packets.back()[0] = 0x45;
      }
    }
    send_packets(packets);
    ASSERT_EQ(receive_packets(packets.size()), packets);
  }
}

TEST_P(GeneveRingTest, CountsEachPacketThatFindsTheRingFull) {
  constexpr size_t packet_count = 1001;
  send_packets(std::vector(packet_count, Bytes(1000, 0x45)));
  const size_t received_count = receive_packets(packet_count).size();
  EXPECT_GT(received_count, 0);
  EXPECT_LT(received_count, ring_size / 1000);
  EXPECT_EQ(received_count + drop_count_, packet_count);
}

INSTANTIATE_TEST_SUITE_P(Families, GeneveRingTest, testing::Values("127.0.0.1:0", "[::1]:0"));

}  // namespace
}  // namespace stackbond
