#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <fstream>
#include <numeric>

#include "base/random.h"
#include "lab/deployment/network_namespace.h"
#include "lab/deployment/process.h"
#include "net/bpf/bpf_frame_batch.h"
#include "net/udp_sender.h"
#include "tests/net/private_network.h"
#include "tests/support/unit_capabilities.h"

namespace stackbond::lab {
namespace {

struct Family {
  const char* sender;
  const char* router;
  const char* destination;
  int prefix_length;
};

// The sender reaches the destination through a router, whose namespace also has the destination's socket.
class FrameSocketTest : public testing::TestWithParam<Family> {
 protected:
  void SetUp() override {
    ASSERT_NO_THROW(require_lab_privileges());
    const Family& family = GetParam();
    local_ = std::make_unique<NetworkNamespace>();
    remote_ = std::make_unique<NetworkNamespace>();
    local_->run_ip_commands(
        {fmt::format("link add eth0 type veth peer name eth0 netns {}", remote_->get_path().string()),
         fmt::format("address add {}/{} dev eth0 nodad", family.sender, family.prefix_length), "link set eth0 up",
         fmt::format("route add {} via {}", family.destination, family.router)});
    remote_->run_ip_commands({fmt::format("address add {}/{} dev eth0 nodad", family.router, family.prefix_length),
                              fmt::format("address add {} dev lo nodad", family.destination), "link set eth0 up"});
    remote_->run_inside([&] { receiver_ = open_socket(family.destination); });
    local_->run_inside([&] {
      socket_ = open_socket(family.sender);
      frame_socket_ = std::make_unique<FrameSocket>();
      disable_checksum_offload();
    });
    sender_ = std::make_unique<UdpSender>(*socket_, UdpSenderOptions{.frame_socket = frame_socket_.get()});
  }

  static std::unique_ptr<UdpSocket> open_socket(const char* address) {
    return std::make_unique<UdpSocket>(UdpOptions{.local_address = {IpAddress::parse(address).value_or(IpAddress{})},
                                                  .is_fragmentation_allowed = true});
  }

  // The receiver then verifies every checksum.
  void disable_checksum_offload() const {
    ethtool_value value{.cmd = ETHTOOL_STXCSUM};
    ifreq request{.ifr_ifrn = {"eth0"}};
    request.ifr_data = reinterpret_cast<char*>(&value);
    EXPECT_EQ(ioctl(socket_->get_descriptor(), SIOCETHTOOL, &request), 0);
  }

  std::vector<Bytes> send_datagrams(const std::vector<size_t>& sizes) {
    std::vector<Bytes> payloads;
    for (const size_t size : sizes) {
      Bytes& payload = payloads.emplace_back(size);
      std::iota(payload.begin(), payload.end(), ++first_byte_);
      sender_->send_datagram({socket_->get_local_address(), receiver_->get_local_address()}, payload);
    }
    sender_->flush();
    return payloads;
  }

  void expect_delivery(const std::vector<size_t>& sizes) {
    const std::vector<Bytes> expected = send_datagrams(sizes);
    std::vector<Bytes> received;
    for (const StoredDatagram& datagram : receive_datagrams(*receiver_, sizes.size())) {
      EXPECT_EQ(datagram.path.remote, socket_->get_local_address());
      received.push_back(datagram.payload);
    }
    EXPECT_EQ(received, expected);
  }

  void send_until_frames_are_used() {
    const uint64_t initial_count = get_frame_count();
    const TimePoint deadline = read_monotonic_clock() + 10s;
    while (get_frame_count() == initial_count && read_monotonic_clock() < deadline) expect_delivery({100});
    ASSERT_GT(get_frame_count(), initial_count);
  }

  [[nodiscard]] uint64_t get_frame_count() const { return sender_->get_counters().sent_frames; }

  std::unique_ptr<NetworkNamespace> local_;
  std::unique_ptr<NetworkNamespace> remote_;
  std::unique_ptr<UdpSocket> socket_;
  std::unique_ptr<UdpSocket> receiver_;
  std::unique_ptr<FrameSocket> frame_socket_;
  std::unique_ptr<UdpSender> sender_;
  uint8_t first_byte_ = 0;
};

TEST_P(FrameSocketTest, FramesAndFragmentedDatagramsArriveIntactAndInOrder) {
  send_until_frames_are_used();
  const uint64_t initial_count = get_frame_count();
  expect_delivery({1, 1401, 1401, 1401, 333, 4000, 77, 1200, 1200});
  EXPECT_GT(get_frame_count(), initial_count);
}

class FrameBatchTest : public FrameSocketTest {
 protected:
  void SetUp() override {
    FrameSocketTest::SetUp();
    local_->run_inside([&] {
      const UnitCapabilities capabilities;
      frame_batch_ = std::make_unique<BpfFrameBatch>();
    });
    sender_ = std::make_unique<UdpSender>(
        *socket_, UdpSenderOptions{.frame_socket = frame_socket_.get(), .frame_batch = frame_batch_.get()});
    send_until_frames_are_used();
  }

  std::unique_ptr<FrameBatch> frame_batch_;
};

// Any change of the kernel's tables suspends the frames for a moment, so the number of rounds varies.
TEST_P(FrameBatchTest, SingleDatagramsArriveIntactAndInOrderWithLaterMessages) {
  SeededRandom random(3);
  for (size_t round = 0; sender_->get_counters().batched_frames < 1000 && !HasFailure(); ++round) {
    ASSERT_LT(round, 100'000);
    // No datagram can join the GSO batch of a smaller one.
    std::vector<size_t> sizes(1 + round * 3 % 80);
    std::iota(sizes.begin(), sizes.end(), 1 + random.generate_uint64() % 1300);
    sizes.insert(sizes.end(), {1400, 1400, 20, 30, 4000, 40});
    local_->run_inside([&] { expect_delivery(sizes); });
  }
  EXPECT_EQ(sender_->get_counters().failed_datagrams, 0);
}

TEST_P(FrameBatchTest, ReportsEachFrameThatTheKernelRefuses) {
  // It is full after two frames of 1,000 bytes.
  run_checked_command({"sh", "-c", "tc qdisc add dev eth0 root tbf rate 8bit burst 1900 limit 1900"}, local_.get());
  local_->run_inside([&] {
    const unsigned index = if_nametoindex("eth0");
    for (const unsigned interface_index : {index, index + 100, index, index})
      std::ranges::fill(frame_batch_->append_frame(interface_index, 1000), 8);
    EXPECT_THAT(frame_batch_->send_frames(), testing::ElementsAre(0, EINVAL, 0, ENOBUFS));
  });
}

TEST_P(FrameSocketTest, FollowsAChangeOfTheNeighbourAddress) {
  send_until_frames_are_used();
  remote_->run_ip_commands({"link set eth0 address 02:00:00:00:00:77"});
  local_->run_ip_commands({fmt::format("neighbour replace {} lladdr 02:00:00:00:00:77 dev eth0", GetParam().router)});
  expect_delivery({100, 200});
  send_until_frames_are_used();
}

TEST_P(FrameSocketTest, SendsNothingAfterTheRouteIsRemoved) {
  send_until_frames_are_used();
  local_->run_ip_commands({fmt::format("route delete {}", GetParam().destination)});
  for (int count = 0; count < 10; ++count) send_datagrams({100});
  EXPECT_EQ(sender_->get_counters().failed_datagrams, 10);
  local_->run_ip_commands({fmt::format("route add {} via {}", GetParam().destination, GetParam().router)});
  send_until_frames_are_used();
}

TEST_P(FrameSocketTest, SendsNoFrameAboveTheMtuOfTheRoute) {
  local_->run_ip_commands({fmt::format("route replace {} via {} mtu 1300", GetParam().destination, GetParam().router)});
  remote_->run_ip_commands({"link set eth0 mtu 1300"});
  send_until_frames_are_used();
  expect_delivery({1400, 1400});
}

TEST_P(FrameSocketTest, SendsNoFrameAboveTheMaximumSegmentSize) {
  sender_ = std::make_unique<UdpSender>(
      *socket_, UdpSenderOptions{.max_segment_size = 1200, .frame_socket = frame_socket_.get()});
  send_until_frames_are_used();
  const uint64_t initial_count = get_frame_count();
  expect_delivery({1201});
  EXPECT_EQ(get_frame_count(), initial_count);
}

// Only IPv4 routers fragment.
class Ipv4FrameSocketTest : public FrameSocketTest {};

TEST_P(Ipv4FrameSocketTest, RouterFragmentsAFrameForANarrowerLink) {
  NetworkNamespace destination;
  remote_->run_ip_commands({fmt::format("link add eth1 up mtu 1300 type veth peer name eth0 mtu 1300 netns {}",
                                        destination.get_path().string()),
                            "address add 10.0.1.1/24 dev eth1"});
  remote_->run_inside([] { std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1; });
  destination.run_ip_commands(
      {"address add 10.0.1.2/24 dev eth0", "link set eth0 up", "route add default via 10.0.1.1"});
  destination.run_inside([&] { receiver_ = open_socket("10.0.1.2"); });
  local_->run_ip_commands({"route add default via 10.0.0.2"});
  send_until_frames_are_used();
  const uint64_t initial_count = get_frame_count();
  expect_delivery({1400, 1400, 1400});
  EXPECT_GT(get_frame_count(), initial_count);
}

constexpr Family ipv4_family{"10.0.0.1", "10.0.0.2", "198.51.100.7", 24};
constexpr Family ipv6_family{"fd00::1", "fd00::2", "2001:db8::7", 64};

INSTANTIATE_TEST_SUITE_P(Families, Ipv4FrameSocketTest, testing::Values(ipv4_family),
                         [](const auto&) { return "Ipv4"; });
INSTANTIATE_TEST_SUITE_P(Families, FrameSocketTest, testing::Values(ipv4_family, ipv6_family),
                         [](const auto& test) { return test.index == 0 ? "Ipv4" : "Ipv6"; });
INSTANTIATE_TEST_SUITE_P(Families, FrameBatchTest, testing::Values(ipv4_family, ipv6_family),
                         [](const auto& test) { return test.index == 0 ? "Ipv4" : "Ipv6"; });

}  // namespace
}  // namespace stackbond::lab
