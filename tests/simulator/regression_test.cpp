// One test per defect that random seeds found. journal/simulator.md describes each.

#include "agent/agent.h"
#include "tests/simulator/test_plan.h"
#include "wire/handshake.h"

namespace stackbond::lab {
namespace {

// The agent changes the port after 1 s, while the answer to the first request that got through is on its way.
TEST(RegressionTest, JoinAnswerArrivesOnARetiredPort) {
  SimulationPlan plan = make_satellite_plan(1, 3s);
  add_blackhole(plan, {}, 400ms);
  EXPECT_GT(run_and_expect_pass(plan)["joins"]["excused"], 0);
}

TEST(RegressionTest, SatelliteJoinIsRefusedInTimeAfterAShortOutage) {
  SimulationPlan plan = make_satellite_plan(1, 4s);
  add_fault(plan, FaultKind::ledger_stop, {}, 2s);
  add_blackhole(plan, {}, 190ms);
  EXPECT_GT(run_and_expect_pass(plan)["refusals"]["timeout"], 0);
}

TEST(RegressionTest, IngressWithoutQuorumRefusesWithoutWaitingForTheGroup) {
  SimulationPlan plan = make_test_plan(3, 5, 5s);
  plan.scenario.groups[0].dial_start = 3s;
  for (const size_t index : {0, 1, 2}) add_partition(plan, 1s, std::nullopt, {index}, PartitionPeers::servers);
  EXPECT_LT(run_and_expect_pass(plan)["join_ms"]["max"], 100);
}

// Server 0 is at its limit for new bundles, and server 1 has restarted and does not bid yet.
TEST(RegressionTest, GroupIsNotFullWhileAServerIsAboutToBid) {
  SimulationPlan plan = make_test_plan(2, 1, 5s);
  plan.scenario.servers.max_bundles = 2;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_crash, 1s, 1s, {1});
  add_site_group(plan, 1, 2200ms);
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["refusals"]["server_full"], 0);
  EXPECT_EQ(report["sites"]["connected"], 2);
}

// The blackhole starts when the sites have their new sessions, and outlasts the time after which they dial again.
TEST(RegressionTest, RejoinDoesNotCompeteWithAnUnconfirmedSession) {
  SimulationPlan plan = make_satellite_plan(1, 9s);
  add_fault(plan, FaultKind::site_power_loss, 1s, 100ms);
  add_blackhole(plan, 1600ms, {}, FaultDirection::outbound);
  for (Duration duration = 2s; duration < 2700ms; duration += 25ms) {
    for (Fault& fault : std::span(plan.scenario.faults).subspan(1)) fault.duration = duration;
    EXPECT_EQ(run_and_expect_pass(plan)["sites"]["sessions"], 2) << to_milliseconds(duration);
  }
}

// Answers the first join request of an agent with one channel as the test directs.
class ScriptedGroup final : public AgentListener {
 public:
  MutableByteView append_datagram(ChannelIndex /*channel*/, size_t size) override {
    return datagrams.emplace_back(size);
  }
  void deliver_packet(SequenceNumber /*sequence*/, ByteView /*packet*/) override {}
  void skip_packets(SequenceRange /*range*/, LossReason /*reason*/) override {}
  void handle_session_started(const SubscriberAddresses& /*addresses*/) override {}
  void handle_session_ended() override {}
  void handle_join_accepted(ChannelIndex channel) override { accepted_channels.push_back(channel); }
  void request_new_port(ChannelIndex /*channel*/) override { ++port_count; }

  Bytes make_response(const JoinResponsePayload& payload) {
    const auto responder =
        NoiseResponder::read_request(identity, make_noise_prologue(bundle_id), get_noise_message(datagrams.at(0)));
    return make_datagram({.type = DatagramType::join_response, .bundle_id = bundle_id},
                         responder.value()
                             .write_response(random.generate_array<sizeof(Key)>(), encode_to_bytes(payload))
                             .value()
                             .message);
  }

  static constexpr BundleId bundle_id{1};
  SeededRandom random{1};
  KeyPair identity = KeyPair::from_private_key(random.generate_array<sizeof(Key)>());
  std::vector<Bytes> datagrams;
  std::vector<ChannelIndex> accepted_channels;
  size_t port_count = 0;
};

TEST(RegressionTest, PacketWithoutASessionCountsAsADrop) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent({.channel_policies = {ChannelPolicy::normal}}, pool, group, group.random);
  agent.enqueue_packet(Bytes(100), TimePoint{});
  EXPECT_EQ(agent.finish_counting().drop_count, 1);
}

TEST(RegressionTest, AnswerToAReplacedPendingSessionEndsTheJoinOfASlowChannel) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent(
      {ScriptedGroup::bundle_id, KeyPair::from_private_key({1}), group.identity.public_key, {2, ChannelPolicy::normal}},
      pool, group, group.random);
  const TimePoint start_time;
  agent.poll(start_time);
  const Bytes first_acceptance = group.make_response({.is_accepted = true});
  agent.handle_datagram(0, first_acceptance, start_time);
  group.datagrams.clear();
  agent.poll(start_time + 800ms);
  agent.handle_datagram(0, group.make_response({.is_accepted = true}), start_time + 810ms);
  agent.handle_datagram(1, first_acceptance, start_time + 820ms);
  EXPECT_THAT(group.accepted_channels, testing::ElementsAre(0, 1));
  EXPECT_EQ(agent.get_drop_counters().get_total(), 0);
}

TEST(RegressionTest, SessionIsConfirmedAlthoughEveryChannelWasRefused) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent(
      {ScriptedGroup::bundle_id, KeyPair::from_private_key({1}), group.identity.public_key, {ChannelPolicy::normal}},
      pool, group, group.random);
  TimePoint now;
  agent.poll(now);
  const Bytes refusal = group.make_response({.refusal = make_refusal(RefusalReason::no_quorum)});
  for (const Bytes& response : {refusal, group.make_response({.is_accepted = true}), refusal}) {
    agent.handle_datagram(0, response, now += 1ms);
    agent.poll(now);
  }

  group.datagrams.clear();
  agent.poll(now + 200ms);

  ASSERT_EQ(group.datagrams.size(), 1);
  EXPECT_EQ(std::get<ChannelHeader>(parse_channel_header(group.datagrams[0])).type, DatagramType::confirmation);
}

TEST(RegressionTest, AgentBacksOffWhileItsSessionStaysPending) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent(
      {ScriptedGroup::bundle_id, KeyPair::from_private_key({1}), group.identity.public_key, {ChannelPolicy::normal}},
      pool, group, group.random);
  TimePoint now;
  agent.poll(now);
  agent.handle_datagram(0, group.make_response({.is_accepted = true}), now);
  while (now < TimePoint{10s}) now = agent.poll(now);
  group.datagrams.clear();
  group.port_count = 0;

  while (now < TimePoint{20s}) now = agent.poll(now);

  EXPECT_THAT(group.datagrams.size(), testing::AllOf(testing::Gt(20), testing::Lt(40)));
  EXPECT_THAT(group.port_count, testing::AllOf(testing::Gt(4), testing::Lt(10)));
}

// Each refusal comes 600 ms after the start of its join.
TEST(RegressionTest, AgentTakesFewPortsWhileABusyGroupRefusesIt) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent(
      {ScriptedGroup::bundle_id, KeyPair::from_private_key({1}), group.identity.public_key, {ChannelPolicy::normal}},
      pool, group, group.random);
  TimePoint now;
  for (int join_count = 0; join_count < 8; ++join_count) {
    group.datagrams.clear();
    group.port_count = 0;
    const TimePoint refusal_time = now + 600ms;
    while (now < refusal_time) now = std::min(agent.poll(now), refusal_time);
    agent.handle_datagram(0, group.make_response({.refusal = make_refusal(RefusalReason::timeout)}), now);
    now = agent.poll(now);
  }
  EXPECT_LE(group.port_count, 3);
}

TEST(RegressionTest, AgentDialsAgainAtOnceIfItsPendingSessionWasDiscarded) {
  ScriptedGroup group;
  PacketPool pool(1 << 20);
  Agent agent(
      {ScriptedGroup::bundle_id, KeyPair::from_private_key({1}), group.identity.public_key, {ChannelPolicy::normal}},
      pool, group, group.random);
  TimePoint now;
  agent.poll(now);
  for (const Bytes& response :
       {group.make_response({.is_accepted = true}), group.make_response({.is_accepted = true})}) {
    group.datagrams.clear();
    agent.handle_datagram(0, response, now += 1ms);
    agent.poll(now);
  }

  ASSERT_EQ(group.datagrams.size(), 1);
  EXPECT_EQ(std::get<ChannelHeader>(parse_channel_header(group.datagrams[0])).type, DatagramType::join_request);
}

// Server 0 stays in rotation but reaches no peer, and the sites have searched for 10 s when the quorum returns.
TEST(RegressionTest, SiteLeavesAnIsolatedIngressSoonAfterALongOutage) {
  SimulationPlan plan = make_test_plan(3, 20, 16s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::ledger_stop, 1s, 10s);
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::servers);
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::core);
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 20);
}

// The short queue holds only the oldest probes, and the channel fails once they have arrived.
TEST(RegressionTest, EndedStallDoesNotLengthenTheNextTimeout) {
  SimulationPlan plan = make_test_plan(3, 1, 10s);
  plan.scenario.profiles[dsl_profile].queue_duration = 1ms;
  plan.scenario.traffic.interactive_interval = 100ms;
  plan.scenario.profiles[cellular_profile].delay = 70ms;
  Fault& stall = add_fault(plan, FaultKind::channel_stall, 2s, 2s);
  stall.profile_index = dsl_profile;
  stall.direction = FaultDirection::outbound;
  Fault& blackhole = add_fault(plan, FaultKind::channel_blackhole, 4010ms, std::nullopt);
  blackhole.profile_index = dsl_profile;
  blackhole.direction = FaultDirection::outbound;
  EXPECT_LT(run_and_expect_pass(plan)["stall_ms"]["channel_affected"]["max"], 1000);
}

TEST(RegressionTest, SatelliteSiteRequestsARelayBeforeItsPortTimeout) {
  SimulationPlan plan = make_satellite_plan(10, 8s);
  prefer_first_server(plan);
  add_partition(plan, 2s, std::nullopt, {0}, PartitionPeers::sites, FaultDirection::outbound);
  EXPECT_LT(run_and_expect_pass(plan)["orphan_stall_ms"]["p50"], 2000);
}

// A trunk's retransmissions come after 0.2, 0.6, 1.4 and 3 s.
TEST(RegressionTest, TrunkReconnectsSoonAfterASilentGatewayReturns) {
  SimulationPlan plan = make_test_plan(3, 1, 6s);
  plan.scenario.servers.gateway_count = 1;
  add_fault(plan, FaultKind::gateway_crash, 1s, 1600ms);
  EXPECT_LT(run_and_expect_pass(plan)["stall_ms"]["gateway_faulted"]["max"], 2500);
}

// Only server 3 reaches the sites.
TEST(RegressionTest, ChannelsTryEachPublishedAddressInTurn) {
  SimulationPlan plan = make_test_plan(4, 40, 6s);
  plan.scenario.servers.publication = Publication::dns;
  add_partition(plan, 1s, std::nullopt, {0, 1, 2}, PartitionPeers::sites);
  EXPECT_LT(run_and_expect_pass(plan)["orphan_stall_ms"]["max"], 1500);
}

TEST(RegressionTest, QueueOfAnUnresponsiveFlowWithPausesStaysBounded) {
  SimulationPlan plan = make_test_plan(3, 1, 30s);
  for (ChannelProfile& profile : plan.scenario.profiles) profile.rate_mbps = {0.25, 0.25};
  TrafficModel& traffic = plan.scenario.traffic;
  traffic.rate_mbps = {0.8, 0.8};
  traffic.site_cap_percent = 500;
  traffic.burst_on = 200ms;
  traffic.burst_off = 400ms;
  EXPECT_GT(run_and_expect_pass(plan)["traffic"]["up"]["queue_dropped_packets"], 0);
}

TEST(RegressionTest, OverloadedQueueSettlesAfterAnOutage) {
  SimulationPlan plan = make_test_plan(3, 1, 10s);
  for (ChannelProfile& profile : plan.scenario.profiles) profile.rate_mbps = {0.5, 0.5};
  plan.scenario.traffic.rate_mbps = {2, 2};
  plan.scenario.traffic.site_cap_percent = 300;
  add_blackhole(plan, 1s, 4s);
  EXPECT_EQ(run_and_expect_pass(plan)["traffic"]["down"]["pending_packets"], 0);
}

// The site is offered twice the upstream rate of its channels.
SimulationPlan make_overloaded_plan(Duration duration) {
  SimulationPlan plan = make_test_plan(3, 1, duration);
  for (ChannelProfile& profile : plan.scenario.profiles) profile.rate_mbps = {0.5, 0.5};
  plan.scenario.traffic.rate_mbps.up = 2;
  plan.scenario.traffic.site_cap_percent = 300;
  return plan;
}

// Returns the longest time from an upstream packet's offer until its numbering.
Duration measure_max_queue_delay(SimulationPlan plan) {
  Simulation simulation(std::move(plan));
  std::map<uint32_t, Duration> offer_times;
  Duration longest_delay{};
  simulation.set_event_observer([&](const Event& event) {
    const auto* offer = std::get_if<PacketOffered>(&event.data);
    if (offer != nullptr && offer->direction == Direction::up) offer_times[offer->packet.id] = event.time;
    if (const auto* packet = std::get_if<PacketNumbered>(&event.data)) {
      longest_delay = std::max(longest_delay, event.time - offer_times.at(packet->packet_id));
    }
  });
  finish_and_expect_pass(simulation);
  return longest_delay;
}

// The channels fail for 400 ms of every second.
TEST(RegressionTest, QueueDelayStaysBoundedWhileShortOutagesRepeat) {
  SimulationPlan plan = make_overloaded_plan(10s);
  for (Duration start = 1s; start < 10s; start += 1s) add_blackhole(plan, start, 400ms);
  EXPECT_LT(to_milliseconds(measure_max_queue_delay(plan)), 4100);
}

// A new term starts every 3 s, and each counts as the end of an outage.
TEST(RegressionTest, QueueDelayStaysBoundedWhileKeyChangesRepeat) {
  SimulationPlan plan = make_overloaded_plan(15s);
  plan.configure_server = [](ServerOptions& options) { options.max_term_datagram_count = 100; };
  EXPECT_LT(to_milliseconds(measure_max_queue_delay(plan)), 4100);
}

// Each key change returns the owner's queue to the gateway, and the next term receives it again.
TEST(RegressionTest, DownstreamPacketsKeepTheirAgeAcrossKeyChanges) {
  SimulationPlan plan = make_overloaded_plan(15s);
  std::swap(plan.scenario.traffic.rate_mbps.up, plan.scenario.traffic.rate_mbps.down);
  plan.configure_server = [](ServerOptions& options) { options.max_term_datagram_count = 100; };
  Simulation simulation(plan);
  std::map<uint32_t, Duration> offer_times;
  Duration max_delay{};
  simulation.set_event_observer([&](const Event& event) {
    const auto* offer = std::get_if<PacketOffered>(&event.data);
    if (offer != nullptr && offer->direction == Direction::down) offer_times[offer->packet.id] = event.time;
    const auto* delivery = std::get_if<PacketDelivered>(&event.data);
    if (delivery != nullptr && delivery->direction == Direction::down) {
      max_delay = std::max(max_delay, event.time - offer_times.at(delivery->packet.id));
    }
  });
  EXPECT_EQ(finish_and_expect_pass(simulation)["traffic"]["down"]["pending_packets"], 0);
  EXPECT_LT(to_milliseconds(max_delay), 5000);
}

// The first rate estimate is 15 times the capacity of the channels. What overflows their queues must be repaired, ahead
// of the interactive flow.
TEST(RegressionTest, FirstBurstDoesNotKeepOverflowingASlowChannel) {
  SimulationPlan plan = make_test_plan(3, 30, 5s);
  for (ChannelProfile& profile : plan.scenario.profiles) {
    profile = {.name = profile.name, .rate_mbps = {0.25, 0.25}, .delay = 20ms, .queue_duration = 200ms};
  }
  TrafficModel& traffic = plan.scenario.traffic;
  traffic.rate_mbps.up = 9;
  traffic.site_cap_percent = 300;
  traffic.burst_on = 100ms;
  traffic.burst_off = 900ms;
  traffic.interactive_interval = 100ms;
  const Report report = run_and_expect_pass(plan);
  EXPECT_LT(report["traffic"]["up"]["lost_packets"], 50);
  EXPECT_LT(report["interactive_delay_ms"]["p99"], 1000);
}

TEST(RegressionTest, NewTermResendsOnADominantSatellite) {
  SimulationPlan plan = make_test_plan(3, 1, 12s);
  prefer_first_server(plan);
  plan.scenario.profiles[dsl_profile].rate_mbps.up = 0.25;
  plan.scenario.profiles[cellular_profile].rate_mbps.up = 10;
  plan.scenario.profiles[cellular_profile].delay = geostationary_delay;
  plan.scenario.traffic.rate_mbps.up = 6;
  // No interactive packet is among those to resend.
  plan.scenario.traffic.interactive_interval = 1s;
  add_fault(plan, FaultKind::server_crash, 7s, std::nullopt, {0});
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 1);
}

TEST(RegressionTest, CheckerAcceptsAPausedOwnerThatContinuesWithoutQuorum) {
  SimulationPlan plan = make_test_plan(3, 1, 8s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_pause, 1s, 4s, {0, 1, 2});
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 0);
}

}  // namespace
}  // namespace stackbond::lab
