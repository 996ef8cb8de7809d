#include "monitoring/management_client.h"

#include <gmock/gmock.h>

#include <future>

#include "net/tcp_transport.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

// Returns the error of a query to a process that answers the client's hello with `answer` and closes the connection.
std::string query_incompatible_process(const Bytes& answer) {
  EventLoop loop;
  TcpTransport transport(loop, {[&](StreamId stream_id, ByteView data) {
                                  if (data.empty()) return;
                                  std::ranges::copy(answer,
                                                    transport.append_stream_data(stream_id, answer.size()).begin());
                                  transport.close_stream(stream_id);
                                },
                                [](StreamId) {}});
  const SocketAddress address = transport.start_listening(parse_address("127.0.0.1:0"), 1);
  auto error_text = std::async(std::launch::async, [&]() -> std::string {
    try {
      query_management(address, Key{1}, {}, 10s);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "";
  });
  EXPECT_TRUE(run_until(loop, [&] { return error_text.wait_for(0s) == std::future_status::ready; }));
  return error_text.get();
}

TEST(ManagementClient, NamesBothStreamVersions) {
  EXPECT_THAT(query_incompatible_process(Bytes(32, 200)),
              testing::ContainsRegex("the process has stream version 200, and this program has [0-9]+$"));
}

TEST(ManagementClient, NamesItsStreamVersionIfTheHelloGetsNoAnswer) {
  EXPECT_THAT(query_incompatible_process({}), testing::HasSubstr("no process of stream version"));
}

}  // namespace
}  // namespace stackbond
