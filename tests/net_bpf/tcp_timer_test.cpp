#include <netinet/tcp.h>

#include <filesystem>

#include "net/bpf/tcp_timer_backport.h"
#include "net/tcp_transport.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

// Returns the kernel's state of each established connection of this process.
std::vector<tcp_info> list_connections() {
  std::vector<tcp_info> connections;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t size = sizeof info;
    const bool is_tcp = getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size) == 0;
    if (is_tcp && info.tcpi_state == TCP_ESTABLISHED) connections.push_back(info);
  }
  return connections;
}

using TcpTimerTest = PrivateNetworkTest;

TEST_F(TcpTimerTest, BothEndsRetransmitSoonerThanTheKernelDefault) {
  const TcpTimerBackport backport;
  EventLoop loop;
  TcpTransport transport(loop, {[](StreamId, ByteView) {}, [](StreamId) {}});
  transport.connect_stream(transport.start_listening(parse_address("127.0.0.1:0"), 2));
  ASSERT_TRUE(run_until(loop, [] { return list_connections().size() == 2; }));
  // The timeout is the smoothed round trip plus the larger of four deviations and the minimum, by default 200 ms.
  for (const tcp_info& info : list_connections())
    EXPECT_LE(info.tcpi_rto, info.tcpi_rtt + 4 * info.tcpi_rttvar + 20'000);
}

}  // namespace
}  // namespace stackbond
