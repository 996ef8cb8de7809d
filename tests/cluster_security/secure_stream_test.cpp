#include "wire/secure_stream.h"

#include <gtest/gtest.h>

#include <utility>

#include "wire/management_response.h"

namespace stackbond {
namespace {

// One side of a connection, with its output buffered.
struct Endpoint final : StreamTransport {
  Endpoint(const Key& key, std::optional<StreamPurpose> purpose, uint64_t seed)
      : random(seed), stream(key, purpose, *this, StreamId{1}, random) {}

  StreamId connect_stream(const SocketAddress&) override { return StreamId{1}; }
  MutableByteView append_stream_data(StreamId, size_t size) override {
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }
  [[nodiscard]] size_t get_backlog_size(StreamId) const override { return output.size(); }
  void close_stream(StreamId) override {}

  Bytes take_output() { return std::exchange(output, {}); }
  bool receive_data(ByteView data) {
    return stream.handle_data(data, [this](ByteView message) {
      messages.emplace_back(message.begin(), message.end());
      return true;
    });
  }

  Bytes output;
  std::vector<Bytes> messages;
  SeededRandom random;
  SecureStream stream;
};

struct Connection {
  explicit Connection(const Key& server_key = Key{1}) : server(server_key, std::nullopt, 2) {
    EXPECT_FALSE(client.stream.is_ready());
    EXPECT_TRUE(server.receive_data(client_hello));
    EXPECT_TRUE(client.receive_data(server.take_output()));
  }

  Endpoint client{Key{1}, StreamPurpose::management, 1};
  Endpoint server;
  Bytes client_hello = client.take_output();
};

TEST(SecureStream, CarriesManagementResponsesOfAnySize) {
  Connection connection;
  ManagementResponseReader reader;
  for (const size_t size :
       {size_t{0}, max_stream_message_size - 20, max_stream_message_size, 3 * max_stream_message_size}) {
    management::Response sent;
    sent.mutable_record_page()->add_records()->set_record(std::string(size, '\0'));
    send_management_response(sent, connection.server.stream);
    ASSERT_TRUE(connection.client.receive_data(connection.server.take_output()));
    const std::vector<Bytes> messages = std::exchange(connection.client.messages, {});
    // An earlier release must not take a part for a response.
    EXPECT_EQ(management::Response().ParseFromString(to_byte_string(messages.front())), messages.size() == 1);
    std::optional<management::Response> received;
    for (const Bytes& message : messages) ASSERT_TRUE(!received && reader.handle_message(message, received));
    ASSERT_TRUE(received);
    EXPECT_TRUE(received->SerializeAsString() == sent.SerializeAsString()) << "size=" << size;
  }
}

TEST(SecureStream, DeliversMessagesForAnySegmentation) {
  for (const size_t segment_size : {1, 3, 20, 21, 1000, 1 << 21}) {
    Connection connection;
    EXPECT_EQ(connection.server.stream.get_purpose(), StreamPurpose::management);
    const std::vector<Bytes> expected{{}, {1}, Bytes(segment_size < 1000 ? 5000 : max_stream_message_size, 2), {}, {3}};
    for (const Bytes& message : expected) connection.client.stream.send_message(message);
    ByteReader reader(connection.client.output);
    while (const size_t size = std::min(segment_size, reader.get_remaining_size())) {
      ASSERT_TRUE(connection.server.receive_data(reader.read_bytes(size)));
    }
    EXPECT_EQ(connection.server.messages, expected) << "segment_size=" << segment_size;
    connection.server.stream.send_message(Bytes{4});
    EXPECT_TRUE(connection.client.receive_data(connection.server.output));
    EXPECT_EQ(connection.client.messages, std::vector<Bytes>{Bytes{4}});
  }
}

TEST(SecureStream, RejectsWrongKey) {
  Connection connection(Key{2});
  connection.client.stream.send_message({});
  EXPECT_FALSE(connection.server.receive_data(connection.client.output));
  EXPECT_TRUE(connection.server.messages.empty());
}

TEST(SecureStream, RejectsRepeatedReflectedAndReplayedRecords) {
  Connection connection;
  connection.client.stream.send_message(Bytes{1});
  const Bytes record = connection.client.take_output();
  EXPECT_TRUE(connection.server.receive_data(record));
  EXPECT_FALSE(connection.server.receive_data(record));
  EXPECT_FALSE(connection.client.receive_data(record));
  Endpoint later_server(Key{1}, std::nullopt, 3);
  EXPECT_TRUE(later_server.receive_data(connection.client_hello));
  EXPECT_FALSE(later_server.receive_data(record));
}

TEST(SecureStream, RejectsUnknownVersionAndPurpose) {
  for (const size_t index : {0, 1}) {
    Bytes hello = Connection().client_hello;
    hello[index] = 9;
    Endpoint server(Key{1}, std::nullopt, 2);
    EXPECT_FALSE(server.receive_data(hello));
    // An unknown version is answered with a hello of the supported one, and nothing else.
    ASSERT_EQ(server.output.size(), index == 0 ? hello.size() : 0);
    EXPECT_TRUE(index != 0 || server.output[0] == Connection().client_hello[0]);
  }
}

TEST(SecureStream, RejectsOversizedLengthBeforeBuffering) {
  EXPECT_FALSE(Connection().server.receive_data(Bytes{0x00, 0x10, 0x00, 0x01}));
}

TEST(SecureStream, StopsWhenHandlerFails) {
  Connection connection;
  connection.client.stream.send_message({});
  connection.client.stream.send_message({});
  int call_count = 0;
  EXPECT_FALSE(
      connection.server.stream.handle_data(connection.client.output, [&](ByteView) { return ++call_count == 0; }));
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace stackbond
