#include <random>

#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class RandomFaultsTest : public LinkPairTest {
 protected:
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  Duration draw_duration(Duration limit) { return Duration(draw_below(static_cast<uint64_t>(limit.count()))); }

  LinkPairOptions draw_options(uint64_t seed) {
    random_.seed(seed);
    LinkPairOptions options{.owner_pool_bytes = size_t{64'000} << draw_below(8), .seed = seed};
    for (uint64_t count = 1 + draw_below(max_channel_count); count > 0; --count) {
      const auto rate_mbps = static_cast<double>(1 + draw_below(4));
      options.channels.push_back(make_channel(rate_mbps, rate_mbps, draw_duration(draw_below(3) == 0 ? 350ms : 50ms)));
      options.channels.back().policy = static_cast<ChannelPolicy>(draw_below(3) * draw_below(2));
    }
    options.link = {.batch_delay = draw_duration(10ms),
                    .queue_discipline = static_cast<QueueDiscipline>(draw_below(2))};
    return options;
  }

  void apply_fault(ChannelIndex channel) {
    Path& path = pair->get_path(both_sides[draw_below(2)], channel);
    const std::array<std::function<void()>, 8> faults{
        [&] {
          path.options.loss_percent = std::array{0.0, 5.0, 40.0, 100.0}[draw_below(4)];
        },
        [&] { path.stall_end_time = pair->get_time() + draw_duration(2s); },
        [&] { path.options.mtu = 576 + draw_below(925); },
        [&] { path.options.reorder_percent = static_cast<double>(draw_below(30)); },
        [&] { path.options.jitter = draw_duration(50ms); },
        [&] { pair->set_channel_open(channel, draw_below(2) == 0); },
        [&] { pair->rebind_port(channel); },
        [&] {
          pair->crash_owner();
          pair->run_for(draw_duration(1s));
          pair->start_owner();
        }};
    faults[draw_below(faults.size())]();
  }

  // Ends all faults but the smaller MTUs, reordering and jitter.
  void restore_channel(ChannelIndex channel) {
    set_loss(channel, 0);
    pair->set_channel_open(channel, true);
  }

 private:
  std::mt19937_64 random_;
};

// Pass --gtest_repeat with --gtest_shuffle to try further seeds.
TEST_P(RandomFaultsTest, KeepsThePromisesAndRecovers) {
  constexpr uint64_t seed_count = 8;
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? seed_count * testing::UnitTest::GetInstance()->random_seed() : 0;
  loses_owner = true;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(seed);
    const LinkPairOptions options = draw_options(seed);
    start_with_options(options);
    add_udp_flow(sender, 2.0 * static_cast<double>(options.channels.size()), {1500, 40, 700, 1500});
    add_tcp_flows(get_peer(sender));
    add_call(sender);
    for (int step = 0; step < 30; ++step) {
      pair->run_for(draw_duration(600ms));
      apply_fault(static_cast<ChannelIndex>(draw_below(options.channels.size())));
    }
    for (size_t channel = 0; channel < options.channels.size(); ++channel)
      restore_channel(static_cast<ChannelIndex>(channel));
    drain();
    pair->run_for(30s);
    const UdpFlow& flow = add_udp_flow(sender, 0.1);
    pair->run_for(3s);
    drain();
    EXPECT_GT(flow.get_delivered_count(), flow.get_sent_count() / 2);
    TearDown();
    udp_flows.clear();
    tcp_flows.clear();
    pair.reset();
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, RandomFaultsTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
