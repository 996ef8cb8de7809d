#include "net/backlog_limiter.h"

#include <gmock/gmock.h>

#include "tests/net/private_network.h"

namespace stackbond {
namespace {

TEST(BacklogLimiterTest, EmptiesOnlyASocketWithAnUninterruptedBacklog) {
  UdpEndpoint endpoint(UdpSocket({.local_address = parse_address("127.0.0.1:0")}));
  UdpReceiver receiver;
  for (int count = 0; count < 100; ++count) {
    endpoint.get_sender().send_datagram({.remote = endpoint.get_socket().get_local_address()}, Bytes(8));
  }
  TimePoint now;
  endpoint.flush(now);
  BacklogLimiter limiter;
  constexpr Duration step = BacklogLimiter::max_backlog_duration * 2 / 3;
  for (const bool has_backlog : {true, true, false, true, true}) {
    EXPECT_EQ(limiter.limit_backlog(endpoint, receiver, has_backlog, now += step), 0);
  }
  EXPECT_EQ(limiter.limit_backlog(endpoint, receiver, true, now + step), 100);
  EXPECT_TRUE(receiver.receive_batch(endpoint.get_socket()).empty());
}

}  // namespace
}  // namespace stackbond
