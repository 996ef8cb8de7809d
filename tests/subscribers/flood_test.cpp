// The limits on unauthenticated work, in virtual time.

#include "ledger/keys.h"
#include "server/request_limiter.h"
#include "tests/subscribers/provisioned_group.h"

namespace stackbond {
namespace {

using Verdict = RequestLimiter::Verdict;

class Flood : public ProvisionedGroup {
 protected:
  // Any subscriber can make such a request, which only a public-key operation shows to be forged.
  Bytes forge_request() {
    Bytes message(join_request_size - channel_header_size - sizeof(Mac));
    random_.fill_bytes(message);
    return make_join_request(bundle_id, 0, message, identity_.public_key);
  }
};

TEST_F(Flood, SiteJoinsThroughServersThatForgedJoinsFlood) {
  size_t injected_size = 0;
  const auto run_flood = [&](Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; run_for(2ms)) {
      for (size_t index = 0; index < 80; ++index) inject_datagram({Port::site, index % server_count, forge_request()});
      injected_size += 80 * join_request_size;
    }
  };
  run_flood(500ms);
  agent_.emplace(AgentOptions{bundle_id, site_keys_, identity_.public_key, {server_count, ChannelPolicy::normal}},
                 pool_, static_cast<AgentListener&>(*this), random_);
  // The join and its confirmation each need a repeat before the server answers with a cookie.
  run_flood(200ms);
  EXPECT_TRUE(agent_->get_term());
  EXPECT_THAT(refusals_, testing::IsEmpty());
  EXPECT_LT(reflected_size, injected_size / 5);
}

TEST_F(Flood, CycleOfReplayedJoinsCostsLessThanOneCommitEach) {
  std::vector<Bytes> requests;
  while (requests.size() < 20) requests.push_back(make_request(site_keys_));
  int commit_count = 0;
  store_.before_transaction = [&](const Transaction& transaction) {
    commit_count +=
        static_cast<int>(std::ranges::count(transaction.writes, make_bundle_key(bundle_id), &Transaction::Write::key));
  };
  for (int round = 0; round < 10; ++round) {
    for (const Bytes& request : requests) {
      inject_datagram({Port::site, 0, request});
      run_for(20ms);
    }
  }
  store_.before_transaction = {};
  // The 20 requests take 400 ms, and those of 200 ms share a commit.
  EXPECT_EQ(commit_count, 2);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  restart_agent();
}

TEST_F(Flood, ChallengeWithoutTheEchoIsIgnored) {
  const Bytes request = forge_request();
  const EchoReply challenge = make_cookie_challenge({.bundle_id = bundle_id}, request, Cookie{1});
  inject_datagram({Port::agent, 0, Bytes(challenge.begin(), challenge.end())});
  const EchoReply refusal = *make_version_refusal(request);
  inject_datagram({Port::agent, 0, Bytes(refusal.begin(), refusal.end())});
  EXPECT_EQ(agent_->get_drop_counters()[DropReason::forged], 2);
}

TEST_F(Flood, AgentWithAnUnknownWireVersionIsRefused) {
  filter_datagram_ = [](RecordedDatagram& datagram) {
    if (datagram.port == Port::site) datagram.bytes[0] += 0x10;
    return true;
  };
  agent_.emplace(AgentOptions{bundle_id, site_keys_, identity_.public_key, {server_count, ChannelPolicy::normal}},
                 pool_, static_cast<AgentListener&>(*this), random_);
  run_for(20ms);
  EXPECT_THAT(refusals_, testing::ElementsAre(RefusalReason::unsupported_version));
  // A refusal is never answered, so two servers cannot be made to exchange them.
  EXPECT_EQ(make_version_refusal(*make_version_refusal(forge_request())), std::nullopt);
}

class RequestLimiterTest : public testing::Test {
 protected:
  // `number` selects the request.
  Verdict check_join(uint32_t number, const IpAddress& source, Cookie cookie = {}) {
    Bytes message(join_request_size - channel_header_size - sizeof(Mac));
    ByteWriter(message).write(number);
    const Bytes request = make_join_request(BundleId{1}, 0, message, Key{}, cookie);
    return limiter_.check_handshake_datagram(source, std::get<ChannelHeader>(parse_channel_header(request)), request,
                                             now_);
  }

  void start_flood_mode() {
    for (uint32_t number = 0; number < 2000; ++number) check_join(number, source_);
    now_ += 1ms;
  }

  RequestLimiter limiter_{ServerOptions()};
  TimePoint now_{100s};
  IpAddress source_ = make_address("198.51.100.1");
};

// One server's share of 30,000 sites with 4 channels that dial within 5 s, with 13 repeats as on a satellite channel.
TEST_F(RequestLimiterTest, DialStormStaysInsideTheLimits) {
  for (int millisecond = 0; millisecond < 5000; ++millisecond, now_ += 1ms) {
    for (int start = millisecond; start >= std::max(0, millisecond - 650); start -= 50) {
      ASSERT_EQ(check_join(start, source_), Verdict::admit) << millisecond;
    }
  }
}

TEST_F(RequestLimiterTest, FloodModeNeedsAFreshCookieOfTheSourceAndEnds) {
  const Cookie old_cookie = limiter_.make_cookie(source_, now_ - 20s);
  start_flood_mode();
  EXPECT_EQ(check_join(0, source_), Verdict::challenge);
  EXPECT_EQ(check_join(0, source_, old_cookie), Verdict::challenge);
  EXPECT_EQ(check_join(0, make_address("198.51.100.2"), limiter_.make_cookie(source_, now_)), Verdict::challenge);
  EXPECT_EQ(check_join(0, source_, limiter_.make_cookie(source_, now_ - 9s)), Verdict::admit);
  now_ += 2s;
  EXPECT_EQ(check_join(0, source_), Verdict::admit);
}

TEST_F(RequestLimiterTest, StaleDataAboveItsLimitNeedsARepeatFromTheSameSource) {
  const auto try_admit = [&](uint32_t epoch, uint16_t port) {
    return limiter_.try_admit_stale_data({source_, port}, {.epoch = Epoch{epoch}}, now_);
  };
  const auto burst_count = RequestLimiter::max_new_stale_data_rate * RequestLimiter::new_stale_data_burst_duration / 1s;
  for (int index = 0; index < burst_count; ++index) ASSERT_TRUE(try_admit(index, 1));
  EXPECT_FALSE(try_admit(99'999, 1));
  EXPECT_FALSE(try_admit(99'999, 2));
  EXPECT_TRUE(try_admit(99'999, 1));
}

// One server's share of a zone's orphans: 3,300 channels repeat their probes, and then try a new port once.
TEST_F(RequestLimiterTest, RepeatsOfStaleDataLeaveRoomForNewPorts) {
  const auto count_admitted = [&](uint16_t port) {
    int count = 0;
    for (uint32_t id = 0; id < 3300; ++id, now_ += 50us)
      count += limiter_.try_admit_stale_data({source_, port}, {.bundle_id = BundleId{id}}, now_) ? 1 : 0;
    return count;
  };
  for (int round = 0; round < 8; ++round) EXPECT_EQ(count_admitted(1), 3300);
  EXPECT_EQ(count_admitted(2), 3300);
}

TEST_F(RequestLimiterTest, SourceWithACookieUsesOnlyItsOwnBudget) {
  start_flood_mode();
  int admitted_count = 0;
  for (uint32_t number = 0; number < 10'000; ++number, now_ += 100us) {
    admitted_count += check_join(number, source_, limiter_.make_cookie(source_, now_)) == Verdict::admit ? 1 : 0;
  }
  EXPECT_NEAR(admitted_count, 1.2 * RequestLimiter::max_rate_per_source, 1);
  const IpAddress other = make_address("198.51.100.2");
  EXPECT_EQ(check_join(0, other, limiter_.make_cookie(other, now_)), Verdict::admit);
}

}  // namespace
}  // namespace stackbond
