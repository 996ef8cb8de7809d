#include "wire/stream_acceptor.h"

#include <gmock/gmock.h>

#include "tests/support/buffered_io.h"

namespace stackbond {
namespace {

class StreamAcceptorTest : public testing::Test {
 protected:
  // Exchanges the hellos of a client on `stream_id`.
  SecureStream connect_client(StreamId stream_id) {
    SecureStream client(key_, StreamPurpose::management, client_streams_, stream_id, random_);
    forward_client_data(stream_id);
    EXPECT_TRUE(client.handle_data(streams_.take_output(stream_id), {}));
    return client;
  }

  void forward_client_data(StreamId stream_id) {
    acceptor_.handle_stream_data(stream_id, client_streams_.take_output(stream_id), now_);
  }

  GroupKeyring key_{Key{1}};
  SeededRandom random_{1};
  BufferedStreams streams_;
  BufferedStreams client_streams_;
  TimePoint now_;
  size_t message_count_ = 0;
  StreamAcceptor acceptor_{key_, streams_, random_,
                           [this](StreamId, SecureStream&, ByteView) { return ++message_count_ > 0; }, [](StreamId) {}};
};

TEST_F(StreamAcceptorTest, ClosesTheOldestUnauthenticatedConnectionAtTheLimit) {
  connect_client(StreamId{1}).send_message({});
  forward_client_data(StreamId{1});
  for (size_t index = 0; index < StreamAcceptor::max_unauthenticated_count; ++index)
    acceptor_.handle_stream_data(StreamId{2 + index}, {}, now_);
  EXPECT_THAT(streams_.closed_ids, testing::IsEmpty());
  connect_client(StreamId{9000}).send_message({});
  forward_client_data(StreamId{9000});
  EXPECT_THAT(streams_.closed_ids, testing::ElementsAre(StreamId{2}));
  EXPECT_EQ(message_count_, 2);
}

TEST_F(StreamAcceptorTest, LimitsOnlyTheFirstMessageToASmallSize) {
  const Bytes message(max_stream_message_size);
  for (const StreamId stream_id : {StreamId{1}, StreamId{2}}) {
    SecureStream client = connect_client(stream_id);
    if (stream_id == StreamId{1}) client.send_message({});
    client.send_message(message);
    client_streams_.outputs[stream_id].pop_back();
    forward_client_data(stream_id);
  }
  EXPECT_THAT(streams_.closed_ids, testing::ElementsAre(StreamId{2}));
}

}  // namespace
}  // namespace stackbond
