#pragma once

#include <gtest/gtest.h>

#include "tests/support/buffered_io.h"
#include "wire/management.pb.h"
#include "wire/secure_stream.h"

namespace stackbond {

// The connecting side of a SecureStream to a component under test.
class StreamClient {
 public:
  // Passes `data` to the component, runs it, and returns its output on this connection.
  using Exchange = std::function<Bytes(ByteView data)>;

  StreamClient(const Key& group_key, StreamPurpose purpose, Exchange exchange)
      : exchange_(std::move(exchange)), stream_(group_key, purpose, streams_, StreamId{1}, random_) {
    receive_messages();
  }

  SecureStream& get_stream() { return stream_; }

  // Transmits what was sent, and returns the messages that have arrived since the previous call.
  std::vector<Bytes> receive_messages() {
    std::vector<Bytes> messages;
    const Bytes data = exchange_(streams_.take_output(StreamId{1}));
    EXPECT_TRUE(stream_.handle_data(data, [&messages](ByteView message) {
      messages.emplace_back(message.begin(), message.end());
      return true;
    }));
    return messages;
  }

  management::Response query_bundle(BundleId bundle_id) {
    management::Request request;
    request.add_bundle_ids(to_underlying(bundle_id));
    stream_.send_message(view_bytes(request.SerializeAsString()));
    management::Response response;
    EXPECT_TRUE(response.ParseFromString(to_byte_string(receive_messages().at(0))));
    return response;
  }

 private:
  Exchange exchange_;
  BufferedStreams streams_;
  SeededRandom random_{1};
  SecureStream stream_;
};

}  // namespace stackbond
