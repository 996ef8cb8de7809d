#include "net/tcp_transport.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

struct Peer {
  explicit Peer(EventLoop& loop)
      : transport(loop,
                  {[this](StreamId id, ByteView data) { input[id].insert(input[id].end(), data.begin(), data.end()); },
                   [this](StreamId id) { closed_ids.push_back(id); }}) {}

  void send_data(StreamId stream_id, ByteView data) {
    std::ranges::copy(data, transport.append_stream_data(stream_id, data.size()).begin());
    transport.flush();
  }

  std::map<StreamId, Bytes> input;
  std::vector<StreamId> closed_ids;
  TcpTransport transport;
};

class TcpTransportTest : public testing::Test {
 protected:
  EventLoop loop_;
  Peer server_{loop_};
  Peer client_{loop_};
  SocketAddress address_ = server_.transport.start_listening(parse_address("127.0.0.1:0"), 1);
};

TEST_F(TcpTransportTest, DeliversMoreThanTheSocketBufferHolds) {
  const StreamId stream_id = client_.transport.connect_stream(address_);
  Bytes data(size_t{24} << 20);
  SeededRandom(1).fill_bytes(data);
  client_.send_data(stream_id, ByteView(data).first(data.size() - 1000));
  client_.send_data(stream_id, ByteView(data).last(1000));
  EXPECT_GT(client_.transport.get_backlog_size(stream_id), 0);
  ASSERT_TRUE(run_until(loop_, [&] { return server_.input[StreamId{1}].size() == data.size(); }));
  EXPECT_TRUE(server_.input[StreamId{1}] == data);
  EXPECT_EQ(client_.transport.get_backlog_size(stream_id), 0);
}

TEST_F(TcpTransportTest, ReportsACloseToThePeerOnlyAfterTheData) {
  const StreamId stream_id = client_.transport.connect_stream(address_);
  client_.send_data(stream_id, Bytes{1});
  ASSERT_TRUE(run_until(loop_, [&] { return !server_.input.empty(); }));
  server_.transport.append_stream_data(server_.input.begin()->first, 1)[0] = 2;
  server_.transport.close_stream(server_.input.begin()->first);
  ASSERT_TRUE(run_until(loop_, [&] { return !client_.closed_ids.empty(); }));
  EXPECT_EQ(client_.input[stream_id], Bytes{2});
  EXPECT_THAT(server_.closed_ids, testing::IsEmpty());
}

TEST_F(TcpTransportTest, ClosesConnectionsBeyondTheLimit) {
  client_.send_data(client_.transport.connect_stream(address_), Bytes{1});
  ASSERT_TRUE(run_until(loop_, [&] { return !server_.input.empty(); }));
  const StreamId second_id = client_.transport.connect_stream(address_);
  ASSERT_TRUE(run_until(loop_, [&] { return !client_.closed_ids.empty(); }));
  EXPECT_THAT(client_.closed_ids, testing::ElementsAre(second_id));
}

TEST_F(PrivateNetworkTest, FailedConnectionsAreReportedFromTheLoop) {
  EventLoop loop;
  Peer client(loop);
  const StreamId refused_id = client.transport.connect_stream(parse_address("127.0.0.1:9"));
  const StreamId unroutable_id = client.transport.connect_stream(parse_address("192.0.2.1:9"));
  client.transport.close_stream(client.transport.connect_stream(parse_address("192.0.2.1:9")));
  client.send_data(refused_id, Bytes{1});
  client.send_data(unroutable_id, Bytes{1});
  EXPECT_THAT(client.closed_ids, testing::IsEmpty());
  ASSERT_TRUE(run_until(loop, [&] { return client.closed_ids.size() >= 2; }));
  EXPECT_THAT(client.closed_ids, testing::UnorderedElementsAre(refused_id, unroutable_id));
}

}  // namespace
}  // namespace stackbond
