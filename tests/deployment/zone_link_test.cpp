#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <future>

#include "lab/deployment/fabric.h"
#include "net/socket_calls.h"
#include "net/udp_receiver.h"
#include "net/udp_sender.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t zone_test_port = 9000;

// Servers 0 and 1 are in zone 0, and server 2 in zone 1.
DeploymentOptions make_zone_options(Duration round_trip, double loss_percent) {
  return {.servers = {.count = 3, .fabric_mtu = 1500, .zones = {2, round_trip, loss_percent}}};
}

SocketAddress get_zone_test_address(size_t server_index) {
  return {get_server_host(server_index).get_address(), zone_test_port};
}

std::unique_ptr<UdpSocket> open_zone_socket(const Fabric& fabric, size_t server_index) {
  std::unique_ptr<UdpSocket> socket;
  fabric.get_namespace(get_server_host(server_index)).run_inside([&] {
    socket = std::make_unique<UdpSocket>(
        UdpOptions{.local_address = get_zone_test_address(server_index), .buffer_size = 16 << 20});
  });
  return socket;
}

bool wait_for_input(int descriptor, int timeout_ms) {
  pollfd request{descriptor, POLLIN};
  return poll(&request, 1, timeout_ms) > 0;
}

TEST(ZoneLinkTest, DelaysAndCountsOnlyThePacketsBetweenZonesAlsoAfterACut) {
  Fabric fabric(make_zone_options(40ms, 0));
  fabric.set_blocked_pairs({{get_server_host(0), get_server_host(2)}});
  fabric.set_blocked_pairs({});
  const auto socket = open_zone_socket(fabric, 0);
  UdpSender sender(*socket);
  const auto measure_delay = [&](size_t server_index) {
    const auto peer = open_zone_socket(fabric, server_index);
    const TimePoint start_time = read_monotonic_clock();
    sender.send_datagram({.remote = get_zone_test_address(server_index)}, Bytes(72));
    sender.flush();
    EXPECT_TRUE(wait_for_input(peer->get_descriptor(), 10'000));
    return read_monotonic_clock() - start_time;
  };
  measure_delay(1);
  EXPECT_EQ(fabric.get_zone_traffic().byte_count, 0);
  EXPECT_GE(measure_delay(2), 20ms);
  fabric.set_zone_round_trip(100ms);
  EXPECT_GE(measure_delay(2), 50ms);
  EXPECT_EQ(fabric.get_zone_traffic().byte_count, 200);
}

TEST(ZoneLinkTest, LosesSingleDatagramsOfASegmentedBatch) {
  constexpr size_t datagram_count = 2000;
  const Fabric fabric(make_zone_options(2ms, 20));
  const auto socket = open_zone_socket(fabric, 0);
  const auto peer = open_zone_socket(fabric, 2);
  UdpSender sender(*socket);
  for (uint32_t index = 0; index < datagram_count; ++index)
    ByteWriter(sender.append_datagram({.remote = get_zone_test_address(2)}, 1000)).write(index);
  sender.flush();
  ASSERT_LT(sender.get_counters().sent_messages, datagram_count / 10);

  std::vector<uint32_t> indexes;
  UdpReceiver receiver;
  while (wait_for_input(peer->get_descriptor(), indexes.size() < datagram_count * 3 / 4 ? 10'000 : 200)) {
    for (const ReceivedDatagram& datagram : receiver.receive_batch(*peer)) {
      ASSERT_EQ(datagram.payload.size(), 1000);
      indexes.push_back(boost::endian::load_big_u32(datagram.payload.data()));
    }
  }
  EXPECT_NEAR(static_cast<double>(indexes.size()), 0.8 * datagram_count, 0.05 * datagram_count);
  size_t gap_count = 0;
  for (size_t position = 1; position < indexes.size(); ++position) {
    ASSERT_GT(indexes[position], indexes[position - 1]);
    gap_count += indexes[position] > indexes[position - 1] + 1 ? 1 : 0;
  }
  EXPECT_GT(gap_count, datagram_count / 10);
  EXPECT_EQ(fabric.get_zone_traffic().byte_count, datagram_count * 1028);
  EXPECT_EQ(fabric.get_zone_traffic().overflow_count, 0);
}

TEST(ZoneLinkTest, CarriesATcpStreamIntactThroughLosses) {
  const Fabric fabric(make_zone_options(1ms, 1));
  const auto open_stream_socket = [&](size_t server_index) {
    FileDescriptor descriptor;
    fabric.get_namespace(get_server_host(server_index)).run_inside([&] {
      descriptor = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    });
    return descriptor;
  };
  const FileDescriptor listener = open_stream_socket(2);
  bind_socket(listener.get(), get_zone_test_address(2));
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const FileDescriptor client = open_stream_socket(0);
  const NativeAddress address = to_native_address(get_zone_test_address(2));
  ASSERT_EQ(connect(client.get(), &address.generic, address.get_size()), 0);
  const FileDescriptor server(accept(listener.get(), nullptr, nullptr));

  Bytes sent(2 << 20);
  RandomStream random(1);
  std::ranges::generate(sent, [&] { return static_cast<uint8_t>(random.draw_uint64()); });
  auto sending = std::async(std::launch::async, [&] { return send(client.get(), sent.data(), sent.size(), 0); });
  Bytes received(sent.size());
  EXPECT_EQ(recv(server.get(), received.data(), received.size(), MSG_WAITALL), std::ssize(sent));
  EXPECT_EQ(sending.get(), std::ssize(sent));
  EXPECT_TRUE(received == sent);
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(client.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  EXPECT_GT(information.tcpi_total_retrans, 0);
  EXPECT_EQ(fabric.get_zone_traffic().overflow_count, 0);
}

}  // namespace
}  // namespace stackbond::lab
