#include "radius/server_pool.h"

#include <gmock/gmock.h>

namespace stackbond::radius {
namespace {

using testing::HasSubstr;

// Three servers, whose port is their index.
class ServerPoolTest : public testing::Test, protected PortTransport {
 protected:
  struct Transmission {
    PortId port_id{};
    std::string datagram;
  };

  void send_datagram(PortId port_id, const SocketAddress& server, std::string_view datagram) override {
    transmissions_.at(server.port).push_back({port_id, std::string(datagram)});
  }
  void close_port(PortId /*port_id*/) override {}

  void create_pool(bool may_copy_requests, std::optional<bool> requires_message_authenticator = {}) {
    status_.clear_problems();
    transmissions_ = {};
    pool_.emplace(
        ServerPool::Options{{{{}, 0}, {{}, 1}, {{}, 2}}, "secret", requires_message_authenticator, may_copy_requests},
        static_cast<PortTransport&>(*this), random_, status_);
  }

  void start_request(const std::string& name) {
    results_.erase(name);
    pool_->start_request(
        {Code::access_request, {{"User-Name", name}}},
        [this, name](const RequestResult& result) { results_[name] = result; }, now_);
  }

  // Each server of `secrets` answers what it has received, with the request's attributes.
  void run_servers(Duration duration, const std::map<size_t, std::string>& secrets) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      for (const auto& [index, secret] : secrets) {
        for (const auto& [port_id, datagram] : std::exchange(transmissions_.at(index), {})) {
          const Packet response{Code::access_accept, Codec("secret").decode_request(datagram).attributes,
                                signs_responses_};
          if (response.find_value("User-Name") == "ignored") continue;
          pool_->handle_datagram(port_id, Codec(secret).encode_response(response, datagram), now_);
        }
      }
      pool_->poll(now_);
    }
  }

  TimePoint now_;
  SeededRandom random_{1};
  Status status_;
  std::optional<ServerPool> pool_;
  std::array<std::vector<Transmission>, 3> transmissions_;
  std::map<std::string, RequestResult> results_;
  bool signs_responses_ = true;
};

TEST_F(ServerPoolTest, RetransmitsAndSkipsServersWithoutAValidAnswer) {
  create_pool(false);
  for (int index = 0; index < 300; ++index) start_request(std::to_string(index));
  run_servers(20s, {{1, "other"}, {2, "secret"}});
  ASSERT_EQ(results_.size(), 300);
  for (const auto& [name, result] : results_) ASSERT_EQ(result.response.value().find_value("User-Name"), name);
  EXPECT_EQ(std::ranges::count(transmissions_[0], transmissions_[0][0].datagram, &Transmission::datagram), 3);
  EXPECT_THAT(status_.to_record().problems(),
              testing::UnorderedElementsAre(testing::Pair("[::]:0", HasSubstr("timeout")),
                                            testing::Pair("[::]:1", HasSubstr("shared secret"))));
}

TEST_F(ServerPoolTest, ARequestThatCannotBeEncodedFailsAlone) {
  create_pool(false);
  const std::string long_name(254, 'a');
  for (const std::string& name : {long_name, std::string("farm"), long_name + 'b', std::string("mill")})
    start_request(name);
  run_servers(1s, {{0, "secret"}});
  ASSERT_EQ(results_.size(), 4);
  for (const auto& [name, result] : results_) EXPECT_EQ(result.response.has_value(), !name.starts_with(long_name));
  EXPECT_FALSE(pool_->is_silent());
}

TEST_F(ServerPoolTest, CompletesARequestBehindAnIgnoredOne) {
  create_pool(false);
  start_request("ignored");
  start_request("farm");
  run_servers(10ms, {{0, "secret"}});
  EXPECT_TRUE(results_.at("farm").response);
  run_servers(20s, {{0, "secret"}});
  EXPECT_TRUE(results_.at("ignored").was_ignored);
  EXPECT_FALSE(pool_->is_silent());
}

TEST_F(ServerPoolTest, AnIcmpErrorMovesARequestAtOnce) {
  create_pool(false);
  start_request("farm");
  pool_->handle_port_error(transmissions_[0][0].port_id, "Connection refused", now_);
  run_servers(20ms, {{1, "secret"}});
  EXPECT_EQ(results_.at("farm").server_index, 1);
}

TEST_F(ServerPoolTest, SendsNoNewRequestToSilentServersWhileAnotherAnswers) {
  create_pool(true);
  start_request("farm");
  run_servers(20s, {{2, "secret"}});
  start_request("mill");
  run_servers(10ms, {{2, "secret"}});
  EXPECT_TRUE(results_.at("mill").response);
}

TEST_F(ServerPoolTest, EndsTheProblemOfARecoveredServerThatIsNotInUse) {
  for (const bool may_copy_requests : {false, true}) {
    create_pool(may_copy_requests);
    start_request("farm");
    run_servers(20s, {});
    ASSERT_TRUE(pool_->is_silent());
    ASSERT_EQ(status_.to_record().problems_size(), 3);
    start_request("farm");
    run_servers(10s, {{0, "secret"}});
    EXPECT_EQ(status_.to_record().problems_size(), may_copy_requests ? 2 : 0);
    run_servers(10s, {{1, "secret"}, {2, "secret"}});
    EXPECT_EQ(status_.to_record().problems_size(), 0);
  }
}

TEST_F(ServerPoolTest, RequiresAMessageAuthenticatorOnceTheServerHasSentOne) {
  for (const std::optional<bool> setting : {std::optional<bool>(), std::optional(true), std::optional(false)}) {
    create_pool(false, setting);
    std::vector<bool> results;
    for (const bool is_signed : {false, true, false}) {
      signs_responses_ = is_signed;
      start_request("farm");
      run_servers(30s, {{0, "secret"}});
      results.push_back(results_.at("farm").response.has_value());
    }
    EXPECT_THAT(results, testing::ElementsAre(setting != true, true, setting == false));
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

}  // namespace
}  // namespace stackbond::radius
