#include <gmock/gmock.h>

#include "base/random.h"
#include "base/steering.h"
#include "net/udp_resteering.h"
#include "net/udp_sender.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

UdpSocket open_loopback_socket() { return UdpSocket({.local_address = parse_address("127.0.0.1:0")}); }

DatagramPath get_path_to(const UdpSocket& socket) { return {.remote = socket.get_local_address()}; }

std::vector<Bytes> receive_payloads(const UdpSocket& socket, size_t count) {
  std::vector<Bytes> payloads;
  for (StoredDatagram& datagram : receive_datagrams(socket, count)) payloads.push_back(std::move(datagram.payload));
  return payloads;
}

TEST(UdpSenderTest, CoalescesInterleavedPaths) {
  const UdpSocket source = open_loopback_socket();
  const std::array destinations{open_loopback_socket(), open_loopback_socket()};
  UdpSender sender(source);
  for (uint8_t index = 0; index < 6; ++index)
    sender.send_datagram(get_path_to(destinations[index % 2]), Bytes(100, index));
  EXPECT_THAT(sender.flush(), IsEmpty());
  EXPECT_EQ(sender.get_counters().sent_datagrams, 6);
  EXPECT_EQ(sender.get_counters().sent_messages, 2);
  EXPECT_THAT(receive_payloads(destinations[0], 3), ElementsAre(Bytes(100, 0), Bytes(100, 2), Bytes(100, 4)));
  EXPECT_THAT(receive_payloads(destinations[1], 3), ElementsAre(Bytes(100, 1), Bytes(100, 3), Bytes(100, 5)));
}

TEST(SteeredSocketTest, ADatagramOfAMixedGroBatchReachesItsSocket) {
  const UdpSocket source = open_loopback_socket();
  const std::vector<UdpSocket> sockets =
      open_steered_sockets({.local_address = parse_address("127.0.0.1:0"), .is_gro_enabled = true}, 2, 0);
  const std::array<Bytes, 3> payloads{{{0, 0, 0, 1, 'a'}, {0, 0, 0, 2, 'b'}, {0, 0, 0, 3, 'c'}}};
  UdpSender mixing_sender(source);
  for (const Bytes& payload : payloads) mixing_sender.send_datagram(get_path_to(sockets[0]), payload);
  mixing_sender.flush();

  UdpReceiver receiver;
  const auto receive_own_payloads = [&](size_t index) {
    UdpSender sender(sockets[index], {.selector_offset = 0});
    std::vector<Bytes> own_payloads;
    for (const ReceivedDatagram& datagram : receiver.receive_batch(sockets[index])) {
      if (!SteeredSocket{index, sockets.size(), 0}.try_resteer_datagram(datagram, sender))
        own_payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
    }
    sender.flush();
    return own_payloads;
  };
  EXPECT_THAT(receive_own_payloads(0), IsEmpty());
  EXPECT_THAT(receive_own_payloads(1), ElementsAre(payloads[0], payloads[2]));
  EXPECT_THAT(receive_own_payloads(0), ElementsAre(payloads[1]));
}

TEST(SteeredSocketTest, ADatagramIsSentAgainOnlyOnce) {
  const UdpSocket socket = open_loopback_socket();
  UdpSender sender(socket);
  const Bytes payload{0, 0, 0, 1};
  const SocketAddress& address = socket.get_local_address();
  EXPECT_TRUE((SteeredSocket{0, 2, 0}.try_resteer_datagram({{address, address}, payload}, sender)));
  sender.flush();
  EXPECT_EQ(sender.get_counters().sent_datagrams, 0);
}

TEST(UdpSenderTest, AFullQueueSplitsNoBatch) {
  const UdpSocket source = open_loopback_socket();
  const std::array destinations{open_loopback_socket(), open_loopback_socket(), open_loopback_socket()};
  UdpSender sender(source);
  for (size_t index = 0; index < 120; ++index) sender.send_datagram(get_path_to(destinations[index / 40]), Bytes(1400));
  sender.flush();
  EXPECT_EQ(sender.get_counters().sent_messages, 3);
}

TEST(UdpSenderTest, KeepsBoundariesAndOrderOfRandomSizes) {
  const UdpSocket source = open_loopback_socket();
  const std::array destinations{open_loopback_socket(), open_loopback_socket(), open_loopback_socket()};
  UdpSender sender(source);
  SeededRandom random(1);
  for (int round = 0; round < 20; ++round) {
    std::array<std::vector<Bytes>, 3> expected;
    for (int count = 0; count < 200; ++count) {
      constexpr std::array<size_t, 8> sizes{1400, 1400, 1400, 1400, 1400, 700, 1, 0};
      // The first rounds use only full-size datagrams, and so reach the size limit of a batch.
      Bytes payload(sizes[random.generate_uint64() % (round < 2 ? 1 : sizes.size())]);
      random.fill_bytes(payload);
      const size_t index = random.generate_uint64() % destinations.size();
      sender.send_datagram(get_path_to(destinations[index]), payload);
      expected[index].push_back(payload);
    }
    ASSERT_THAT(sender.flush(), IsEmpty());
    for (size_t index = 0; index < destinations.size(); ++index) {
      ASSERT_EQ(receive_payloads(destinations[index], expected[index].size()), expected[index]);
    }
  }
}

TEST(UdpSenderTest, FlushesAFullQueue) {
  const UdpSocket socket = open_loopback_socket();
  UdpSender sender(socket);
  size_t count = 0;
  for (; sender.has_capacity(8); ++count) sender.send_datagram(get_path_to(socket), Bytes(8));
  EXPECT_EQ(sender.get_counters().sent_datagrams, 0);
  sender.send_datagram(get_path_to(socket), Bytes(8));
  EXPECT_EQ(receive_payloads(socket, count).size(), count);
}

TEST(UdpSocketTest, CountsReceiveBufferOverflows) {
  const UdpSocket socket({.local_address = parse_address("127.0.0.1:0"), .is_gro_enabled = false, .buffer_size = 4096});
  const UdpSocket source = open_loopback_socket();
  UdpSender sender(source, {.max_segment_size = 0});
  for (int count = 0; count < 100; ++count) sender.send_datagram(get_path_to(socket), Bytes(1000));
  sender.flush();
  EventLoop loop;
  EXPECT_TRUE(run_until(loop, [&] { return socket.get_receive_drop_count() > 50; }));
}

TEST(UdpSocketTest, SteersEachDatagramOfAFlowByItsSelector) {
  constexpr size_t selector_offset = 4;
  const auto sockets = open_steered_sockets({.local_address = parse_address("127.0.0.1:0")}, 3, selector_offset);
  const UdpSocket source = open_loopback_socket();
  UdpSender sender(source, {.selector_offset = selector_offset});
  std::array<std::vector<Bytes>, 3> expected;
  for (const uint32_t selector : {7U, 7U, 8U, 0xfffffffeU, 300U, 300U, 4U}) {
    Bytes payload(16);
    boost::endian::store_big_u32(&payload[selector_offset], selector);
    sender.send_datagram(get_path_to(sockets[0]), payload);
    expected[get_steered_index(selector, 3)].push_back(payload);
  }
  sender.flush();
  for (size_t index = 0; index < sockets.size(); ++index) {
    EXPECT_EQ(receive_payloads(sockets[index], expected[index].size()), expected[index]);
  }
}

TEST(UdpSocketTest, SteeredSocketsDoNotJoinAnExistingGroup) {
  const auto sockets = open_steered_sockets({.local_address = parse_address("127.0.0.1:0")}, 2, 0);
  EXPECT_THROW(open_steered_sockets({.local_address = sockets[0].get_local_address()}, 2, 0), std::system_error);
}

class UdpFamilyTest : public PrivateNetworkTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Loopback, UdpFamilyTest, testing::Values("127.0.0.1:0", "[::1]:0"));

TEST_P(UdpFamilyTest, FragmentsDatagramsAboveTheMtuIfAllowed) {
  const UdpSocket socket({.local_address = parse_address(GetParam()), .is_fragmentation_allowed = true});
  UdpSender sender(socket);
  const std::vector payloads{Bytes(3000, 1), Bytes(3000, 2), Bytes(10, 3)};
  for (const Bytes& payload : payloads) sender.send_datagram(get_path_to(socket), payload);
  EXPECT_THAT(sender.flush(), IsEmpty());
  EXPECT_EQ(receive_payloads(socket, 3), payloads);
}

TEST_P(UdpFamilyTest, RejectsOnlyTheDatagramsAboveTheMtuByDefault) {
  const UdpSocket socket({.local_address = parse_address(GetParam())});
  UdpSender sender(socket);
  for (const size_t size : {3000, 3000, 10}) sender.send_datagram(get_path_to(socket), Bytes(size));
  EXPECT_THAT(sender.flush(), ElementsAre(0, 1));
  EXPECT_EQ(sender.get_counters().oversized_datagrams, 2);
  EXPECT_THAT(receive_payloads(socket, 1), ElementsAre(Bytes(10)));
}

TEST_F(PrivateNetworkTest, UnreachableDestinationAffectsNoOther) {
  const UdpSocket source({.local_address = parse_address("0.0.0.0:0")});
  const std::array destinations{open_loopback_socket(), open_loopback_socket()};
  const DatagramPath unroutable{.remote = parse_address("192.0.2.1:9")};
  UdpSender sender(source);
  for (const DatagramPath& path :
       {get_path_to(destinations[0]), unroutable, unroutable, get_path_to(destinations[1])}) {
    sender.send_datagram(path, Bytes(20));
  }
  EXPECT_THAT(sender.flush(), ElementsAre(1, 2));
  EXPECT_EQ(sender.get_counters().failed_datagrams, 2);
  EXPECT_EQ(sender.get_counters().last_error_number, ENETUNREACH);
  for (const UdpSocket& destination : destinations) EXPECT_EQ(receive_payloads(destination, 1).size(), 1);
}

TEST_F(PrivateNetworkTest, WildcardSocketUsesPerDatagramAddresses) {
  const UdpSocket socket({.local_address = parse_address("0.0.0.0:5000"), .has_per_datagram_address = true});
  const DatagramPath path{parse_address("127.0.0.7:5000"), parse_address("127.0.0.9:5000")};
  UdpSender sender(socket);
  for (int count = 0; count < 2; ++count) sender.send_datagram(path, Bytes(20));
  sender.flush();
  for (const StoredDatagram& datagram : receive_datagrams(socket, 2)) {
    EXPECT_EQ(datagram.path, (DatagramPath{path.remote, path.local}));
  }
}

}  // namespace
}  // namespace stackbond
