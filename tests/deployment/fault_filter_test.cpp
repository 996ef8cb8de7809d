#include "lab/deployment/fault_filter.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <poll.h>

#include "lab/deployment/network_namespace.h"
#include "net/native_address.h"
#include "net/udp_socket.h"

namespace stackbond::lab {
namespace {

class FaultFilterTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_THROW(require_lab_privileges());
    fabric.emplace(DeploymentOptions{.servers = {.count = 3}});
    for (size_t index = 0; index < sockets.size(); ++index) {
      const FabricHost host = get_server_host(index);
      fabric->get_namespace(host).run_inside([&] {
        sockets[index].emplace(UdpOptions{{host.get_address(), tunnel_port}});
      });
    }
  }

  // The rule applies from server 1 to server 0.
  void set_rule(const DropRule& rule) {
    filter.set_filters(*fabric, std::vector<PacketFilter>{{{get_server_host(1)}, {get_server_host(0)}, rule}});
  }

  // Sends `count` datagrams to server 0 in one system call, and returns how many arrive.
  int count_arrivals(size_t sender_index, int size, int count = 1) {
    const NativeAddress destination = to_native_address({get_server_host(0).get_address(), tunnel_port});
    Bytes buffer(static_cast<size_t>(size) * count);
    const int sender = sockets[sender_index]->get_descriptor();
    EXPECT_EQ(setsockopt(sender, SOL_UDP, UDP_SEGMENT, &size, sizeof size), 0);
    EXPECT_EQ(sendto(sender, buffer.data(), buffer.size(), 0, &destination.generic, destination.get_size()),
              size * count);
    ssize_t received_size = 0;
    for (pollfd entry{sockets[0]->get_descriptor(), POLLIN}; poll(&entry, 1, 100) == 1;) {
      received_size += recv(entry.fd, buffer.data(), buffer.size(), 0);
    }
    return static_cast<int>(received_size / size);
  }

  std::optional<Fabric> fabric;
  FaultFilter filter;
  std::array<std::optional<UdpSocket>, 3> sockets;
};

TEST_F(FaultFilterTest, MtuMismatchDropsOnlyLargerPacketsOfItsSendersUntilItEnds) {
  set_rule({.mtu_bytes = 1500});
  EXPECT_EQ(count_arrivals(1, 1472, 4), 4);
  EXPECT_EQ(count_arrivals(1, 1473), 0);
  EXPECT_EQ(count_arrivals(2, 1473), 1);
  filter.set_filters(*fabric, {});
  EXPECT_EQ(count_arrivals(1, 1473), 1);
}

TEST_F(FaultFilterTest, DropsThePacketsOfTheCoreBeforeTheyLeave) {
  filter.set_filters(*fabric, std::vector<PacketFilter>{{{core_host}, {get_server_host(0)}, {.mtu_bytes = 1500}}});
  fabric->get_namespace(core_host).run_inside([&] {
    sockets[2].emplace(UdpOptions{{core_host.get_address(), tunnel_port}});
  });
  EXPECT_EQ(count_arrivals(2, 1472), 1);
  EXPECT_EQ(count_arrivals(2, 1473), 0);
  EXPECT_EQ(count_arrivals(1, 1473), 1);
}

TEST_F(FaultFilterTest, LossAppliesToEachSegmentOfAnOffloadedSend) {
  set_rule({.loss_percent = 50});
  // The standard deviation is 4.
  EXPECT_NEAR(count_arrivals(1, 100, 64), 32, 28);
}

TEST_F(FaultFilterTest, PortBlockDropsOnlyItsPortAndProtocol) {
  set_rule({.ports = {tunnel_port}, .protocol = TransportProtocol::tcp});
  EXPECT_EQ(count_arrivals(1, 100), 1);
  set_rule({.ports = {published_port}});
  EXPECT_EQ(count_arrivals(1, 100), 1);
  set_rule({.ports = {published_port, tunnel_port}});
  EXPECT_EQ(count_arrivals(1, 100), 0);
}

}  // namespace
}  // namespace stackbond::lab
