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

std::vector<std::optional<Packet>> exchange_packets(Client& client, const std::vector<Packet>& requests) {
  for (uint32_t index = 0; index < requests.size(); ++index) client.start_request(index, requests[index]);
  std::vector<std::optional<Packet>> responses(requests.size());
  for (const auto& [index, response] : client.collect_results(60s)) responses[index] = response;
  return responses;
}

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
  const std::vector<std::optional<Packet>> responses = exchange_packets(client, requests);
  for (size_t index = 0; index < requests.size(); ++index)
    ASSERT_EQ(responses[index], (Packet{Code::access_accept, requests[index].attributes}));
  EXPECT_THAT(status.to_record().problems(),
              testing::UnorderedElementsAre(
                  testing::Pair(silent_server.get_local_address().to_string(), testing::HasSubstr("timeout")),
                  testing::Pair(wrong_server.get_address().to_string(), testing::HasSubstr("shared secret"))));
}

Packet make_named_request(const std::string& name) { return {Code::access_request, {{"User-Name", name}}}; }

void answer_request(const BlockingSocket& server, const BlockingSocket::Datagram& request) {
  server.send_datagram(request.source, Codec("secret").encode_response({Code::access_accept}, request.bytes));
}

// Runs `client` until `server` receives a datagram.
BlockingSocket::Datagram wait_for_request(Client& client, const BlockingSocket& server) {
  std::optional<BlockingSocket::Datagram> request;
  for (int index = 0; index < 3000 && !request; ++index) {
    client.collect_results({});
    request = server.receive_datagram(10ms);
  }
  return request.value();
}

TEST(RadiusClient, CompletesARequestBehindUnansweredOnes) {
  const BlockingSocket server(any_loopback_port);
  Status status;
  Client client({.servers = {server.get_local_address()}, .retransmission_timeout = 3600s}, Codec("secret"), status);
  client.start_request(1, make_named_request("ignored"));
  wait_for_request(client, server);
  client.start_request(2, make_named_request("farm"));
  answer_request(server, wait_for_request(client, server));
  EXPECT_THAT(client.collect_results(100ms), testing::ElementsAre(testing::Pair(2, Packet{Code::access_accept})));
}

TEST(RadiusClient, SendsNoRequestToSilentServersWhileAnotherAnswers) {
  const std::array silent_servers{BlockingSocket(any_loopback_port), BlockingSocket(any_loopback_port)};
  const LossyServer server("secret");
  Status status;
  Client client(
      {.servers = {silent_servers[0].get_local_address(), silent_servers[1].get_local_address(), server.get_address()},
       .retransmission_timeout = 300ms,
       .probe_interval = 3600s,
       .may_copy_requests = true},
      Codec("secret"), status);
  ASSERT_TRUE(exchange_packets(client, {make_named_request("farm")}).front());
  ASSERT_TRUE(exchange_packets(client, {make_named_request("mill")}).front());
  for (const BlockingSocket& silent_server : silent_servers) {
    while (const auto datagram = silent_server.receive_datagram({}))
      EXPECT_NE(Codec("secret").decode_request(datagram->bytes), make_named_request("mill"));
  }
}

TEST(RadiusClient, EndsTheProblemOfARecoveredServerThatIsNotInUse) {
  for (const bool may_copy_requests : {false, true}) {
    const std::array servers{BlockingSocket(any_loopback_port), BlockingSocket(any_loopback_port)};
    Status status;
    Client client({.servers = {servers[0].get_local_address(), servers[1].get_local_address()},
                   .retransmission_timeout = 300ms,
                   .probe_interval = {},
                   .may_copy_requests = may_copy_requests},
                  Codec("secret"), status);
    ASSERT_FALSE(exchange_packets(client, {make_named_request("farm")}).front());
    ASSERT_EQ(status.to_record().problems_size(), 2);
    while (servers[0].receive_datagram({}) || servers[1].receive_datagram({})) {
    }
    client.start_request(1, make_named_request("farm"));
    answer_request(servers[0], wait_for_request(client, servers[0]));
    ASSERT_TRUE(client.collect_results(30s).at(1));
    if (may_copy_requests) {
      EXPECT_EQ(status.to_record().problems_size(), 1);
      answer_request(servers[1], wait_for_request(client, servers[1]));
      EXPECT_THAT(client.collect_results({}), testing::IsEmpty());
    }
    EXPECT_EQ(status.to_record().problems_size(), 0);
  }
}

// Returns the requests that a server has answered after 30 s. It takes `service_time` for each, one at a time, and
// holds each response for `response_delay`.
int simulate_server(Duration service_time, Duration response_delay) {
  SendWindow window(2s);
  std::deque<std::pair<TimePoint, uint64_t>> responses;
  TimePoint idle_time;
  int response_count = 0;
  for (TimePoint now; now < TimePoint(30s); now += 10ms) {
    for (; !responses.empty() && responses.front().first <= now; responses.pop_front(), ++response_count)
      window.add_response(responses.front().second, now);
    for (window.expire_entries(now); window.is_open(now);) {
      idle_time = std::max(idle_time, now) + service_time;
      responses.emplace_back(idle_time + response_delay, window.add_request(now));
    }
    EXPECT_LT(responses.back().first, now + 2s);
  }
  return response_count;
}

TEST(SendWindow, FollowsTheRateOfTheServerWithoutTimeouts) {
  EXPECT_GT(simulate_server(1ms, 1s), 18'000);
  EXPECT_GT(simulate_server(10ms, 0s), 2900);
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

TEST(RadiusClient, RepeatsAStopToAServerThatMayHaveQueuedAnInterimUpdate) {
  const BlockingSocket paused_server(any_loopback_port);
  const BlockingSocket server(any_loopback_port);
  const Codec codec("secret");
  Status status;
  Client client({.servers = {paused_server.get_local_address(), server.get_local_address()},
                 .retransmission_timeout = 100ms,
                 .probe_interval = 2s},
                codec, status);
  const auto answer_record = [&](const BlockingSocket& socket) {
    const BlockingSocket::Datagram request = wait_for_request(client, socket);
    socket.send_datagram(request.source, codec.encode_response({Code::accounting_response}, request.bytes));
    return codec.decode_request(request.bytes).find_value("Acct-Status-Type");
  };
  for (const char* type : {"Interim-Update", "Stop"}) {
    client.start_request(1, {Code::accounting_request, {{"Acct-Session-Id", "1-a"}, {"Acct-Status-Type", type}}});
    answer_record(server);
    ASSERT_TRUE(client.collect_results(10s).at(1));
  }
  while (paused_server.receive_datagram({})) {
  }
  // The probe, and the repeat that follows the server's queue.
  for (int index = 0; index < 2; ++index) EXPECT_EQ(answer_record(paused_server), "2");
}

}  // namespace
}  // namespace stackbond::radius
