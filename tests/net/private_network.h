#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>

#include "net/event_loop.h"
#include "net/netlink.h"
#include "net/udp_receiver.h"

namespace stackbond {

inline SocketAddress parse_address(std::string_view text) {
  return SocketAddress::parse(text).value_or(SocketAddress{});
}
inline IpPrefix parse_prefix(std::string_view text) { return IpPrefix::parse(text).value_or(IpPrefix{}); }

// Runs `loop` until `is_done` returns true. Returns false after 10 s.
inline bool run_until(EventLoop& loop, const std::function<bool()>& is_done) {
  const TimePoint deadline = read_monotonic_clock() + 10s;
  while (!is_done()) {
    const TimePoint now = read_monotonic_clock();
    if (now >= deadline) return false;
    loop.run_once(now + 5ms);
  }
  return true;
}

struct StoredDatagram {
  DatagramPath path;
  Bytes payload;
};

// Reads until at least `count` datagrams have arrived, or fails the test.
inline std::vector<StoredDatagram> receive_datagrams(const UdpSocket& socket, size_t count) {
  EventLoop loop;
  UdpReceiver receiver;
  std::vector<StoredDatagram> result;
  loop.add_descriptor(socket.get_descriptor(), [&] {
    for (const auto& [path, payload, arrival_time] : receiver.receive_batch(socket)) {
      result.push_back({path, Bytes(payload.begin(), payload.end())});
    }
  });
  EXPECT_TRUE(run_until(loop, [&] { return result.size() >= count; }))
      << result.size() << " of " << count << " arrived";
  return result;
}

// Runs each test in a new network namespace whose loopback interface has an MTU of 1,500.
class PrivateNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0) << "creating a network namespace needs CAP_SYS_ADMIN";
    Netlink().set_link_up(if_nametoindex("lo"), 1500, 1000);
  }

  void TearDown() override { EXPECT_EQ(setns(original_namespace_.get(), CLONE_NEWNET), 0); }

 private:
  FileDescriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

}  // namespace stackbond
