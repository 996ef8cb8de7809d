#include "net/tcp_peers.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include "net/socket_calls.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

using TcpPeersTest = PrivateNetworkTest;

void transfer_byte(const FileDescriptor& sender, const FileDescriptor& receiver) {
  ASSERT_EQ(send(sender.get(), "x", 1, 0), 1);
  pollfd input{.fd = receiver.get(), .events = POLLIN};
  ASSERT_EQ(poll(&input, 1, 10'000), 1);
}

TEST_F(TcpPeersTest, ListsEstablishedConnectionsWithThePortAtEitherEnd) {
  const SocketAddress server_address = parse_address("127.0.0.2:179");
  const SocketAddress client_address = parse_address("127.0.0.3:0");
  const FileDescriptor listener = open_socket(server_address.address, SOCK_STREAM);
  bind_socket(listener.get(), server_address);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  EXPECT_THAT(list_tcp_peers(179), testing::IsEmpty());

  const FileDescriptor client = open_socket(client_address.address, SOCK_STREAM);
  bind_socket(client.get(), client_address);
  const sockaddr_in destination{
      .sin_family = AF_INET, .sin_port = htons(179), .sin_addr = {htonl(server_address.address.to_ipv4())}};
  ASSERT_TRUE(connect(client.get(), reinterpret_cast<const sockaddr*>(&destination), sizeof destination) == 0 ||
              errno == EINPROGRESS);
  pollfd pending_connection{.fd = listener.get(), .events = POLLIN};
  ASSERT_EQ(poll(&pending_connection, 1, 10'000), 1);
  EXPECT_THAT(list_tcp_peers(179), testing::IsEmpty());

  const FileDescriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  transfer_byte(client, server);
  EXPECT_THAT(list_tcp_peers(179), testing::ElementsAre(client_address.address));
  transfer_byte(server, client);
  EXPECT_THAT(list_tcp_peers(179), testing::UnorderedElementsAre(server_address.address, client_address.address));
  EXPECT_THAT(list_tcp_peers(180), testing::IsEmpty());
}

}  // namespace
}  // namespace stackbond
