#include "net/next_hop_selector.h"

#include <fmt/format.h>

#include "net/native_address.h"
#include "net/socket_calls.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

// The host has 10.0.0.1 and no IPv6 address. The router, in another network namespace, has 10.0.0.2 and fd00::2/64.
class NextHopSelectorTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    router_namespace_ = open_namespace();
    listener_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    bind_socket(listener_.get(), parse_address("0.0.0.0:179"));
    ASSERT_EQ(listen(listener_.get(), 1), 0);
    PrivateNetworkTest::SetUp();
    run_command(fmt::format("ip link add eth0 type veth peer eth1 netns /proc/self/fd/{}", router_namespace_.get()));
    run_command("ip link set eth0 addrgenmode none && ip link set eth0 up && ip address add 10.0.0.1/24 dev eth0");
    run_router_command(
        "echo 0 > /proc/sys/net/ipv6/conf/eth1/accept_dad && ip link set eth1 up && "
        "ip address add 10.0.0.2/24 dev eth1 && ip address add fd00::2/64 dev eth1 nodad");
    selector_.emplace(parse_prefix("10.0.0.1/32").address);
  }

  static void run_command(const std::string& command) {
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the test builds the commands.
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }

  static void add_address(const std::string& address) { run_command("ip address add " + address + " dev eth0 nodad"); }

  void run_router_command(const std::string& command) {
    const FileDescriptor host_namespace = open_namespace();
    ASSERT_EQ(setns(router_namespace_.get(), CLONE_NEWNET), 0);
    run_command(command);
    ASSERT_EQ(setns(host_namespace.get(), CLONE_NEWNET), 0);
  }

  void start_session() {
    host_connection_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const NativeAddress address = to_native_address(parse_address("10.0.0.2:179"));
    ASSERT_EQ(connect(host_connection_.get(), &address.generic, address.get_size()), 0);
    router_connection_ = FileDescriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    char byte = 0;
    ASSERT_EQ(send(router_connection_.get(), &byte, 1, 0), 1);
    ASSERT_EQ(recv(host_connection_.get(), &byte, 1, 0), 1);
  }

  // Returns an empty string for no next hop.
  std::string select_next_hop() {
    next_hop_ = selector_->find_global_address(next_hop_, now_ += 100ms);
    return next_hop_ ? next_hop_->to_string() : "";
  }

  // Returns whether the next hop becomes `expected`, and then stays so for three intervals between echo requests.
  bool wait_for_stable_next_hop(const std::string& expected) {
    EventLoop loop;
    int match_count = 0;
    return run_until(loop, [&] {
      match_count = select_next_hop() == expected ? match_count + 1 : 0;
      return match_count > 30;
    });
  }

 private:
  // NOLINTNEXTLINE(android-cloexec-open): `ip` inherits the descriptor.
  static FileDescriptor open_namespace() { return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY)); }

  FileDescriptor router_namespace_;
  FileDescriptor listener_;
  FileDescriptor host_connection_;
  FileDescriptor router_connection_;
  std::optional<NextHopSelector> selector_;
  std::optional<IpAddress> next_hop_;
  TimePoint now_ = read_monotonic_clock();
};

TEST_F(NextHopSelectorTest, SelectsTheAddressInTheRoutersPrefix) {
  for (const char* address : {"fd01::1/64", "fd00::1/64", "fd02::1/64"}) add_address(address);
  EXPECT_TRUE(wait_for_stable_next_hop("fd02::1"));
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));

  for (const char* address : {"fd00::3/64", "fd03::1/64"}) add_address(address);
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
  run_command("ip address delete fd00::1/64 dev eth0");
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::3"));
}

TEST_F(NextHopSelectorTest, IgnoresAReplyFromAnotherPrefix) {
  run_router_command("ip route add fd02::/64 via fd00::1");
  for (const char* address : {"fd00::1/64", "fd02::1/64"}) add_address(address);
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
}

TEST_F(NextHopSelectorTest, KeepsTheCurrentAddressIfTheRouterConfirmsSeveral) {
  add_address("fd00::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
  for (const char* address : {"fd00::3/64", "fd00::4/64", "fd00::5/64"}) add_address(address);
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
}

TEST_F(NextHopSelectorTest, KeepsTheGlobalAddressIfTheLinkLocalOneAppearsDuringASession) {
  add_address("fd00::1/64");
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
  add_address("fe80::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
}

TEST_F(NextHopSelectorTest, SelectsAGlobalAddressIfTheSessionStartsWithoutIpv6) {
  start_session();
  add_address("fe80::1/64");
  add_address("fd02::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop(""));
  add_address("fd00::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
}

TEST_F(NextHopSelectorTest, SelectsNothingIfTheLinkLocalAddressPrecedesTheSession) {
  add_address("fd00::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
  add_address("fe80::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop(""));
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop(""));
}

TEST_F(NextHopSelectorTest, UsesAnUnconfirmedAddressOnlyWithoutALinkLocalOne) {
  run_router_command("echo 1 > /proc/sys/net/ipv6/icmp/echo_ignore_all");
  add_address("fd00::1/64");
  start_session();
  EXPECT_TRUE(wait_for_stable_next_hop("fd00::1"));
  add_address("fe80::1/64");
  EXPECT_TRUE(wait_for_stable_next_hop(""));
}

}  // namespace
}  // namespace stackbond
