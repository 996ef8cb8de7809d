#pragma once

#include <thread>

#include "net/tcp_transport.h"
#include "wire/management.pb.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// Answers each management request on a loopback port with `make_response()`, which runs on a thread of its own.
class MockGateway {
 public:
  MockGateway(const GroupKeyring& group_key, const std::function<management::Response()>& make_response)
      : transport_(loop_, {[this](StreamId id, ByteView data) {
                             acceptor_.handle_stream_data(id, data, read_monotonic_clock());
                           },
                           [this](StreamId id) { acceptor_.handle_stream_closed(id); }}),
        acceptor_(
            group_key, transport_, random_,
            [make_response](StreamId /*id*/, SecureStream& stream, ByteView /*request*/) {
              stream.send_message(view_bytes(make_response().SerializeAsString()));
              return true;
            },
            [](StreamId /*id*/) {}),
        address_(transport_.start_listening({*IpAddress::parse("127.0.0.1"), 0}, /*max_stream_count=*/16)),
        thread_([this](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            loop_.run_once(read_monotonic_clock() + 10ms);
            transport_.flush();
          }
        }) {}

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

 private:
  EventLoop loop_;
  SeededRandom random_{1};
  TcpTransport transport_;
  StreamAcceptor acceptor_;
  SocketAddress address_;
  std::jthread thread_;
};

}  // namespace stackbond
