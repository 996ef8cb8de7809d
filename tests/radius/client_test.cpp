#include "radius/client.h"

#include <gmock/gmock.h>

#include <thread>

#include "radius/blocking_socket.h"
#include "radius/leader_lease.h"
#include "tests/radius/radius_group.h"

namespace stackbond::radius {
namespace {

const SocketAddress any_loopback_port{IpAddress::from_ipv4(0x7f00'0001)};

// Accepts each request with its own User-Name. It ignores the first transmission of every tenth identifier.
class LossyServer {
 public:
  explicit LossyServer(const std::string& response_secret)
      : thread_([this, response_secret](const std::stop_token& stop_token) {
          std::set<std::string> seen_datagrams;
          while (!stop_token.stop_requested()) {
            const auto datagram = socket_.receive_datagram(10ms);
            if (!datagram || (datagram->bytes[1] % 10 == 0 && seen_datagrams.insert(datagram->bytes).second)) continue;
            const Packet response{Code::access_accept, Codec("secret").decode_request(datagram->bytes).attributes};
            socket_.send_datagram(datagram->source, Codec(response_secret).encode_response(response, datagram->bytes));
          }
        }) {}

  [[nodiscard]] SocketAddress get_address() const { return socket_.get_local_address(); }

 private:
  BlockingSocket socket_{any_loopback_port};
  std::jthread thread_;
};

TEST(RadiusClient, RetransmitsAndSkipsServersWithoutAValidAnswer) {
  const BlockingSocket silent_server(any_loopback_port);
  const LossyServer wrong_server("other");
  const LossyServer server("secret");
  Status status;
  Client client({.servers = {silent_server.get_local_address(), wrong_server.get_address(), server.get_address()},
                 .retransmission_timeout = 500ms},
                Codec("secret"), status);
  std::vector<Packet> requests;
  while (requests.size() < max_batch_size)
    requests.push_back({Code::access_request, {{"User-Name", "a\\n" + std::to_string(requests.size())}}});
  const std::vector<std::optional<Packet>> responses = client.exchange_packets(requests);
  for (size_t index = 0; index < requests.size(); ++index)
    ASSERT_EQ(responses[index], (Packet{Code::access_accept, requests[index].attributes}));
  EXPECT_THAT(status.to_record().problems(),
              testing::UnorderedElementsAre(
                  testing::Pair(silent_server.get_local_address().to_string(), testing::HasSubstr("timeout")),
                  testing::Pair(wrong_server.get_address().to_string(), testing::HasSubstr("shared secret"))));
}

TEST(LeaderLease, ReportsALossAlthoughTheSuccessorHasReleasedIt) {
  RadiusGroup group;
  LeaderLease first(group.ledger, "first");
  LeaderLease second(group.ledger, "second");
  TimePoint now;
  ASSERT_TRUE(first.poll(now));
  while (!second.poll(now)) now += 100ms;
  second.release_lease();
  EXPECT_FALSE(first.poll(now));
  EXPECT_FALSE(first.is_valid(now));
  EXPECT_TRUE(first.poll(now + 1s));
}

TEST(LeaderLease, IsNeverValidAtTwoInstances) {
  RadiusGroup group;
  group.store.repeats_transaction = [](const Transaction&) { return true; };
  LeaderLease first(group.ledger, "first");
  LeaderLease second(group.ledger, "second");
  TimePoint now;
  for (; now < TimePoint(20s); now += 100ms) {
    ASSERT_TRUE(first.poll(now) && first.is_valid(now));
    ASSERT_FALSE(second.poll(now));
  }
  while (!second.poll(now)) now += 100ms;
  EXPECT_LE(now, TimePoint(27s));
  EXPECT_FALSE(first.is_valid(now));
  EXPECT_FALSE(first.poll(now));
  second.release_lease();
  EXPECT_FALSE(second.is_valid(now));
  EXPECT_TRUE(first.poll(now + 1s));
}

}  // namespace
}  // namespace stackbond::radius
