#include "lab/workload/workload.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/workload/burst_source.h"
#include "lab/workload/packets.h"
#include "tests/scenario/sample_scenario.h"
#include "wire/channel_header.h"

namespace stackbond::lab {
namespace {

using testing::ElementsAre;

uint16_t compute_ones_complement_sum(ByteView bytes) {
  uint32_t sum = 0;
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) sum += reader.read<uint16_t>();
  return static_cast<uint16_t>(sum % 0xffff);
}

TEST(Packets, AreValidIpv4AtEverySize) {
  for (const size_t size : {min_packet_size, size_t{577}, max_packet_size}) {
    Bytes packet(size);
    write_udp_packet({Direction::up, 0x64400002, 1, 70000}, packet);
    EXPECT_EQ(compute_ones_complement_sum(ByteView(packet).first(20)), 0);
    EXPECT_EQ(boost::endian::load_big_u16(&packet[2]), size);
    EXPECT_EQ(boost::endian::load_big_u32(&packet[12]), 0x64400002);
    EXPECT_EQ(summarize_packet(packet).id, 70000);
  }
}

TEST(Packets, HaveADigestThatCoversAllButEcnAndHeaderChecksum) {
  Bytes packet(64);
  write_udp_packet({Direction::down, 0x64400002}, packet);
  const uint32_t digest = summarize_packet(packet).digest;
  for (size_t offset = 0; offset < packet.size(); ++offset) {
    Bytes changed = packet;
    changed[offset] ^= 1;
    EXPECT_EQ(summarize_packet(changed).digest == digest, offset == 1 || offset == 10 || offset == 11) << offset;
  }
}

TEST(Packets, KeepBothChecksumsWhenATcpPacketReceivesItsIdentifier) {
  Bytes packet(60);
  SeededRandom(1).fill_bytes(packet);
  packet[0] = 0x45;
  packet[9] = 6;
  const auto compute_sums = [&] {
    return std::pair(compute_ones_complement_sum(ByteView(packet).first(20)),
                     compute_ones_complement_sum(ByteView(packet).last(40)));
  };
  const auto sums = compute_sums();
  write_tcp_packet_id(0x12345678, packet);
  EXPECT_EQ(read_packet_id(packet), 0x12345678);
  EXPECT_EQ(compute_sums(), sums);
}

TEST(BurstSource, OffersTheMeanRateInBurstsAtThePeakRate) {
  const Scenario scenario = make_sample_plan({{"duration_s = 30", "duration_s = 2000"}}).scenario;
  BurstSource source(scenario, Direction::down, {1e6, 4e6, 300ms}, 1);
  double byte_count = 0;
  double packet_count = 0;
  double paced_count = 0;
  for (Duration previous_time{}; source.get_next().time != Duration::max(); source.advance()) {
    const PlannedPacket& packet = source.get_next();
    const Duration excess = packet.time - previous_time - packet.size * 2us;
    ASSERT_TRUE(packet_count == 0 || excess >= -1us);
    paced_count += excess <= 1us ? 1 : 0;
    byte_count += packet.size;
    ++packet_count;
    previous_time = packet.time;
  }
  EXPECT_NEAR(byte_count * 8 / 2000, 1e6, 5e4);
  EXPECT_NEAR(byte_count / packet_count, 0.25 * 40 + 0.75 * 1500, 10);
  // One packet in each 100 ms burst follows an off period.
  EXPECT_NEAR(paced_count / packet_count, 1 - 1135 * 2e-6 / 0.1, 0.005);
}

TEST(BurstSource, OffersTheShareOfEachTrafficStep) {
  const std::string steps =
      "steps = [{at_s = 20, down_percent = 0, up_percent = 100}, {at_s = 10, down_percent = 25, up_percent = 0}]";
  const Scenario scenario = make_sample_plan({}, steps).scenario;
  const auto count_packets = [&](Direction direction) {
    std::array<double, 3> counts{};
    for (BurstSource source(scenario, direction, {1e7, 1e7}, 1); source.get_next().time != Duration::max();
         source.advance())
      ++counts.at(source.get_next().time / 10s);
    return counts;
  };
  const std::array<double, 3> down = count_packets(Direction::down);
  EXPECT_THAT(down, ElementsAre(testing::Gt(10'000), testing::DoubleNear(down[0] / 4, 200), 0));
  EXPECT_THAT(count_packets(Direction::up),
              ElementsAre(testing::DoubleNear(62'500, 2), 0, testing::DoubleNear(62'500, 2)));
}

TEST(BurstSource, CarriesCreditAcrossBurstsThatAreShorterThanAPacket) {
  const Scenario scenario = make_sample_plan({{"duration_s = 30", "duration_s = 2000"}}).scenario;
  size_t packet_count = 0;
  for (BurstSource source(scenario, Direction::up, {400, 1600, 300ms}, 1); source.get_next().time != Duration::max();
       source.advance()) {
    ++packet_count;
  }
  EXPECT_NEAR(static_cast<double>(packet_count), 500, 40);
}

// Runs one site whose requests nobody answers.
class UnansweredSite : public testing::Test, public WorkloadNetwork, public EventSink {
 protected:
  void run_site(const std::string& faults, Duration end) {
    const RunPlan plan =
        make_sample_plan({{"dial_window_s = 2", "dial_window_s = 0\ndial_start_s = 1"}}, faults, {.scale = 0.01});
    SeededRandom random(1);
    Workload workload(plan,
                      {.group_public_key = KeyPair::from_private_key({1}).public_key, .published_addresses = {{}}},
                      *this, *this, random);
    while (now_.time_since_epoch() < end) now_ = workload.poll(now_);
    for (const Bytes& datagram : final_datagrams_)
      workload.handle_site_datagram({sources_.begin()->first, {}}, datagram, now_);
  }

  void send_site_datagram(const DatagramPath& path, ByteView datagram) override {
    if (datagram_counts_[std::get<ChannelHeader>(parse_channel_header(datagram)).channel]++ == 0) {
      first_arrival_times_.push_back(now_.time_since_epoch());
    }
    ++sources_.try_emplace(path.local, now_.time_since_epoch(), 0).first->second.second;
  }
  void send_core_packet(size_t /*site_index*/, ByteView /*packet*/) override {
    ADD_FAILURE() << "the site has not joined";
  }

  void record_event(const Event& event) override {
    const auto* join = std::get_if<JoinStarted>(&event.data);
    if (join != nullptr && join->channel == 0) dial_times_.push_back(event.time);
    if (const auto* observed = std::get_if<OwnerObserved>(&event.data)) owners_.push_back(observed->owner);
  }

  TimePoint now_;
  // The time of each source's first datagram, and its number of datagrams.
  std::map<SocketAddress, std::pair<Duration, size_t>> sources_;
  std::map<ChannelIndex, size_t> datagram_counts_;
  std::vector<Duration> first_arrival_times_;
  std::vector<Duration> dial_times_;
  // The site receives these at the end of run_site().
  std::vector<Bytes> final_datagrams_;
  std::vector<ServerId> owners_;
};

std::string format_power_loss(double start_seconds, double duration_seconds) {
  return "[[faults]]\nkind = 'site_power_loss'\nsites_percent = 100\nredial_window_s = 0\nat_s = " +
         std::to_string(start_seconds) + "\nduration_s = " + std::to_string(duration_seconds) + "\n";
}

TEST_F(UnansweredSite, DialsEachChannelFromItsOwnAddressThroughItsDelay) {
  run_site("", 1500ms);
  ASSERT_EQ(first_arrival_times_.size(), 3);
  EXPECT_NEAR(to_milliseconds(first_arrival_times_[0]), 1010, 1);
  EXPECT_NEAR(to_milliseconds(first_arrival_times_[2]), 1300, 61);
}

TEST_F(UnansweredSite, RedialsFromNewAddressesWhenTheLastLossOfPowerEnds) {
  run_site(format_power_loss(1.5, 2) + format_power_loss(2, 0.5), 3550ms);
  EXPECT_THAT(dial_times_, ElementsAre(1s, 3500ms));
  // The satellite's request is still on its way.
  EXPECT_EQ(std::ranges::count_if(sources_, [](const auto& source) { return source.second.first > 3500ms; }), 2);
}

TEST_F(UnansweredSite, ObservesTheOwnersOfItsOwnBundleOnly) {
  for (const auto& [site_index, owner] : {std::pair{0, 1}, {5, 2}, {0, 3}}) {
    ByteWriter writer(final_datagrams_.emplace_back(channel_header_size));
    write_channel_header(
        {.owner = static_cast<ServerId>(owner), .bundle_id = get_bundle_id(site_index), .epoch = Epoch{1}}, writer);
  }
  run_site("", 1500ms);
  EXPECT_THAT(owners_, ElementsAre(ServerId{1}, ServerId{3}));
}

// A channel of 12.5 kbit/s carries 18 requests in 2 s.
TEST_F(UnansweredSite, RepeatsItsRequestsNoFasterThanASlowChannelCarriesThem) {
  run_site("", 3010ms);
  EXPECT_THAT(datagram_counts_,
              testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, testing::Le(18)))));
}

// A geostationary round trip leaves 350 ms of the join limit.
TEST_F(UnansweredSite, TriesEightServersPerChannelWithin350Milliseconds) {
  run_site("[[faults]]\nkind = 'channel_blackhole'\nat_s = 0\nsites_percent = 100\nprofile = 'satellite'", 1360ms);
  EXPECT_EQ(sources_.size(), 2 * 8);
}

// A flooded server answers only a source that repeats its request.
TEST_F(UnansweredSite, RepeatsARequestFromOnePortInEachSecond) {
  run_site("", 10900ms);
  EXPECT_EQ(std::ranges::count_if(sources_, [](const auto& source) { return source.second.second > 1; }), 3 * 10);
}

TEST_F(UnansweredSite, CancelsAPendingDialWhenItLosesPower) {
  run_site(format_power_loss(0.5, 2), 3s);
  EXPECT_THAT(dial_times_, ElementsAre(2500ms));
}

TEST_F(UnansweredSite, SendsNothingThroughABlackhole) {
  run_site("[[faults]]\nkind = 'channel_blackhole'\nat_s = 0\nsites_percent = 100\nprofile = 'dsl'", 1500ms);
  EXPECT_THAT(datagram_counts_, ElementsAre(testing::Key(2)));
}

}  // namespace
}  // namespace stackbond::lab
