// What bounds the requests and replies of joins while a worker is late.

#include <gmock/gmock.h>

#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

class ReplyBacklogTest : public testing::Test, protected WiredGroup {
 protected:
  // Returns a join request that has been accepted, and whose repeats are therefore answered.
  [[nodiscard]] Bytes find_join_request() const {
    return std::ranges::find_if(history,
                                [](const RecordedDatagram& datagram) {
                                  return datagram.port == Port::site && datagram.index == 0 &&
                                         datagram.bytes.size() == join_request_size;
                                })
        ->bytes;
  }

  // The worker reads the request, but none of the commands that follow.
  void receive_request(Duration queue_delay = {}) {
    server.worker.handle_site_datagram(
        {server.options.published_addresses.front(), *SocketAddress::parse("203.0.113.9:9")}, request, now_,
        queue_delay);
    for (WorkerEvent& event : std::exchange(server.events, {}))
      server.control_plane.handle_worker_event(0, std::move(event), now_);
    server.control_plane.poll(now_);
  }

  Server& server = servers_.front();
  const Bytes request = find_join_request();
};

TEST_F(ReplyBacklogTest, TimelyReplyIsSent) {
  receive_request();
  run_for(10ms);
  EXPECT_GT(reflected_size, 0);
}

TEST_F(ReplyBacklogTest, LateReplyIsDropped) {
  receive_request();
  ASSERT_THAT(server.commands, testing::Contains(testing::VariantWith<SendToSite>(testing::_)));
  for (WorkerCommand& command : std::exchange(server.commands, {}))
    server.worker.handle_command(std::move(command), now_ + 1s);
  run_for(10ms);
  EXPECT_EQ(reflected_size, 0);
  EXPECT_EQ(get_drop_counts()["overload"], 1);
}

TEST_F(ReplyBacklogTest, LateRequestIsDropped) {
  receive_request(3001ms);
  run_for(10ms);
  EXPECT_EQ(reflected_size, 0);
  EXPECT_EQ(get_drop_counts()["overload"], 1);
}

TEST_F(ReplyBacklogTest, RepliesWaitInABoundedQueue) {
  for (size_t count = 0; count < SendToSite::max_backlog_size + 1000; ++count, now_ += 50us) receive_request();
  EXPECT_EQ(server.commands.size(), SendToSite::max_backlog_size);
}

}  // namespace
}  // namespace stackbond
