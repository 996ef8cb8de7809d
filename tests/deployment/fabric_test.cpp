#include "lab/deployment/fabric.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include "lab/deployment/network_namespace.h"
#include "net/native_address.h"
#include "net/udp_socket.h"

namespace stackbond::lab {
namespace {

constexpr size_t server_count = 4;

SocketAddress get_source(uint32_t index) { return {IpAddress::from_ipv4(channel_address_base + 1 + index), 5000}; }

class FabricTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_THROW(require_lab_privileges());
    fabric = std::make_unique<Fabric>(DeploymentOptions{.servers = {.count = server_count}});
    for (size_t index = 0; index < server_count; ++index) {
      server_sockets.push_back(open_socket(get_server_host(index), get_published_address()));
    }
  }

  std::unique_ptr<UdpSocket> open_socket(FabricHost host, const SocketAddress& address) const {
    std::unique_ptr<UdpSocket> socket;
    fabric->get_namespace(host).run_inside([&] { socket = std::make_unique<UdpSocket>(UdpOptions{address}); });
    return socket;
  }

  // Sends one datagram from `source` to the published address, and returns the server that receives it.
  std::optional<size_t> probe_entry_server(const SocketAddress& source) const {
    const NativeAddress destination = to_native_address(get_published_address());
    char byte = 0;
    const auto socket = open_socket(sites_host, source);
    EXPECT_EQ(sendto(socket->get_descriptor(), &byte, 1, 0, &destination.generic, destination.get_size()), 1);
    std::array<pollfd, server_count> entries{};
    for (size_t index = 0; index < server_count; ++index) {
      entries[index] = {server_sockets[index]->get_descriptor(), POLLIN};
    }
    poll(entries.data(), entries.size(), 300);
    for (size_t index = 0; index < server_count; ++index) {
      if (recv(entries[index].fd, &byte, 1, 0) == 1) return index;
    }
    return std::nullopt;
  }

  std::vector<std::optional<size_t>> probe_entry_servers(uint32_t first_index, uint32_t count) const {
    std::vector<std::optional<size_t>> servers(count);
    for (uint32_t index = 0; index < count; ++index)
      servers[index] = probe_entry_server(get_source(first_index + index));
    return servers;
  }

  std::unique_ptr<Fabric> fabric;
  std::vector<std::unique_ptr<UdpSocket>> server_sockets;
};

TEST_F(FabricTest, RouteLookupNamesTheServerThatReceivesTheFlow) {
  for (uint32_t index = 0; index < 100; ++index) {
    EXPECT_EQ(fabric->find_entry_server(get_source(index), get_published_address()),
              probe_entry_server(get_source(index)));
  }
}

TEST_F(FabricTest, FlowsMoveOnlyWhenTheirServerLeavesRotation) {
  const auto before = probe_entry_servers(0, 1000);
  fabric->set_rotation({true, false, true, true});
  // The kernel counts a bucket as unused if its last packet was in the same timer tick as its migration.
  std::this_thread::sleep_for(20ms);
  const auto during = probe_entry_servers(0, 1000);
  for (size_t index = 0; index < before.size(); ++index) {
    if (before[index] == 1) {
      EXPECT_THAT(during[index], testing::Optional(testing::Ne(1)));
    } else {
      EXPECT_EQ(during[index], before[index]);
    }
  }

  fabric->set_rotation({true, true, true, true});
  EXPECT_EQ(probe_entry_servers(0, 1000), during);
  // The kernel's hash key is random. The standard deviation is 14.
  EXPECT_NEAR(std::ranges::count(probe_entry_servers(1000, 1000), 1), 250, 90);
}

TEST_F(FabricTest, RotationHoldsTheLargestGroup) {
  Fabric largest({.servers = {.count = max_server_count}});
  std::set<std::optional<size_t>> servers;
  for (uint32_t index = 0; index < 10000; ++index) {
    servers.insert(largest.find_entry_server(get_source(index), get_published_address()));
  }
  EXPECT_EQ(servers.size(), max_server_count);
}

TEST_F(FabricTest, EmptyRotationDropsSilently) {
  fabric->set_rotation(std::vector(server_count, false));
  EXPECT_EQ(probe_entry_server(get_source(0)), std::nullopt);
  EXPECT_EQ(fabric->find_entry_server(get_source(0), get_published_address()), std::nullopt);
}

TEST_F(FabricTest, BlockedPairDropsSilentlyInOneDirection) {
  fabric->set_rotation({true, false, false, false});
  fabric->set_blocked_pairs({{sites_host, get_server_host(0)}});
  EXPECT_EQ(probe_entry_server(get_source(0)), std::nullopt);
  fabric->set_blocked_pairs({{get_server_host(0), sites_host}});
  EXPECT_EQ(probe_entry_server(get_source(0)), 0);
}

}  // namespace
}  // namespace stackbond::lab
