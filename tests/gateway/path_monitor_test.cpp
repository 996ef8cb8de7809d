#include "tests/gateway/path_monitor_fixture.h"

namespace stackbond {
namespace {

using management::PathStatus;

class PathMonitorTest : public testing::Test, public PathFixture {
 protected:
  WriteVerdict write_and_judge(bool is_ipv4) {
    const uint64_t number = path->request_probe(is_ipv4);
    WriteVerdict verdict = WriteVerdict::pending;
    run_for(200ms, nullptr, [&] {
      if (verdict == WriteVerdict::pending) verdict = path->get_verdict(number);
    });
    return verdict;
  }
};

TEST_F(PathMonitorTest, WorkingCoreIsUpInEachFamilyAndHasNoGap) {
  run_for(5s);
  for (uint32_t index = 0; index < 4; ++index) EXPECT_EQ(get_status(index / 2, index % 2 == 0).state(), PathStatus::UP);
  EXPECT_EQ(path->get_stable_quality(), PathQuality::full);
  EXPECT_THAT(take_gaps(), testing::IsEmpty());
}

TEST_F(PathMonitorTest, SlowCoreMakesNoGap) {
  for (; delay < 600ms; delay += 20ms) run_for(100ms);
  run_for(5s);
  EXPECT_THAT(take_gaps(), testing::IsEmpty());
  EXPECT_EQ(path->get_quality(), PathQuality::full);
  EXPECT_EQ(get_status(0).lost_probes(), 0);
}

TEST_F(PathMonitorTest, ThreadWithoutARoleSeesItsLinkFailAndReturn) {
  probing = {};
  run_for(1s);
  EXPECT_EQ(get_status(0).state(), PathStatus::REACHABLE);
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& /*probe*/) { return true; };
  run_for(60s);
  EXPECT_EQ(get_status(1).state(), PathStatus::DOWN);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::none);
  drops_probe = nullptr;
  run_for(50ms);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::full);
}

TEST_F(PathMonitorTest, FilterOfLinkProbesLeavesThePathUpAndTheThreadFitWithoutARole) {
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) { return is_link_probe(probe); };
  run_for(1s);
  EXPECT_EQ(path->get_stable_quality(), PathQuality::full);
  EXPECT_EQ(write_and_judge(/*is_ipv4=*/true), WriteVerdict::confirmed);
  probing = {};
  run_for(5s);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::full);
  EXPECT_THAT(take_gaps(), testing::IsEmpty());
}

TEST_F(PathMonitorTest, RejectedIpv6RoutesDegradeThePathUntilANewTrial) {
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) {
    return !probe.destination.is_ipv4() && !is_link_probe(probe);
  };
  run_for(300ms);
  EXPECT_EQ(path->get_quality(), PathQuality::degraded);
  EXPECT_EQ(get_status(0, /*is_ipv4=*/false).state(), PathStatus::UNROUTED);
  run_for(3s);
  EXPECT_TRUE(get_shard_status().lacks_ipv6());
  EXPECT_FALSE(get_shard_status().is_core_path_down());
  EXPECT_TRUE(path->get_shard_probes(shard_id).has_open_gap());
  probing = {};
  run_for(9s);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::degraded);
  run_for(2s);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::full);
  EXPECT_EQ(path->get_quality(), PathQuality::degraded);
}

TEST_F(PathMonitorTest, DeadIpv6PathConfirmsOnlyIpv4Packets) {
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) { return !probe.destination.is_ipv4(); };
  EXPECT_EQ(write_and_judge(/*is_ipv4=*/false), WriteVerdict::unconfirmed);
  EXPECT_EQ(write_and_judge(/*is_ipv4=*/true), WriteVerdict::confirmed);
}

TEST_F(PathMonitorTest, WritesLeaveARouterWithoutIpv6) {
  drops_probe = [](uint32_t router_index, const PathProbe& probe) {
    return router_index == 0 && !probe.destination.is_ipv4();
  };
  run_for(600ms);
  EXPECT_EQ(get_upstream_router(), 1);
  EXPECT_EQ(write_and_judge(/*is_ipv4=*/false), WriteVerdict::confirmed);
  EXPECT_EQ(path->get_quality(), PathQuality::degraded);
}

TEST_F(PathMonitorTest, LateWithdrawalOfEveryRouteLeavesUpstreamPacketsConfirmed) {
  drops_probe = [](uint32_t router_index, const PathProbe& probe) {
    return router_index == 0 && !is_link_probe(probe);
  };
  for (int count = 0; count < 10; ++count) ASSERT_EQ(write_and_judge(/*is_ipv4=*/true), WriteVerdict::confirmed);
  EXPECT_EQ(get_upstream_router(), 0);
}

TEST_F(PathMonitorTest, ShardIsUnservedUntilEachWorkingRouterDeliversItsProbes) {
  probing = {.has_standby_route = true};
  run_for(1s);
  drops_probe = [this](uint32_t router_index, const PathProbe& probe) {
    return router_index == 1 && probe.destination == blocks[0].get_holder_probe_address();
  };
  probing.blocks = BlockProbing::held;
  run_for(60s);
  EXPECT_TRUE(get_shard_status().is_core_path_down());
  EXPECT_EQ(path->get_quality(), PathQuality::full);
  EXPECT_EQ(path->get_route_returns(shard_id, 1).start_time, no_deadline);
  EXPECT_THAT(take_gaps(), testing::IsEmpty());
  const TimePoint change_time = now;
  drops_probe = nullptr;
  run_for(1s);
  EXPECT_FALSE(get_shard_status().is_core_path_down());
  const ProbeGap gap = take_gaps().at(0);
  EXPECT_TRUE(gap.has_loss);
  EXPECT_THAT(gap.end_time - change_time, testing::AllOf(testing::Ge(0ms), testing::Le(100ms)));
  EXPECT_EQ(path->get_route_returns(shard_id, 1).start_time, gap.end_time);
}

TEST_F(PathMonitorTest, ForwardedProbesCloseTheGapAndProveNoRoute) {
  probing = {.has_standby_route = true};
  run_for(1s);
  forwards_probe = [this](uint32_t router_index, const PathProbe& probe) {
    return router_index == 0 && probe.destination == blocks[0].get_holder_probe_address();
  };
  probing.blocks = BlockProbing::held;
  path->probe_sources(shard_id, std::array{blocks[0].ipv4_prefix});
  run_for(100ms);
  EXPECT_FALSE(path->has_unproven_sources(shard_id));
  run_for(5s);
  EXPECT_FALSE(get_shard_status().is_core_path_down());
  EXPECT_EQ(path->get_route_returns(shard_id, 0).last_time, distant_past);
  forwards_probe = nullptr;
  run_for(1s);
  EXPECT_THAT(take_gaps(), testing::ElementsAre(testing::Field(&ProbeGap::has_loss, false)));
}

TEST_F(PathMonitorTest, HolderThatOnlyAnotherGatewayReachesIsDegradedAndConfirmsPackets) {
  forwards_probe = [](uint32_t /*router_index*/, const PathProbe& probe) { return !is_link_probe(probe); };
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(write_and_judge(/*is_ipv4=*/true), WriteVerdict::confirmed);
    ASSERT_FALSE(path->is_down() || path->has_failed());
    ASSERT_GT(path->get_any_router_return_time(), now - 50ms);
  }
  EXPECT_EQ(path->get_quality(), PathQuality::degraded);
  // No full-size probe has returned in the rounds in which the routes changed.
  for (const ProbeGap& gap : take_gaps()) EXPECT_LE(gap.end_time - gap.start_time, 100ms);
  EXPECT_FALSE(path->get_shard_probes(shard_id).has_open_gap());
}

TEST_F(PathMonitorTest, PrefixNeedsARouteToThisGateway) {
  const std::array prefixes{IpPrefix::parse("203.0.113.0/28").value(), IpPrefix::parse("2001:db8:5::/48").value()};
  for (const IpPrefix& prefix : prefixes) {
    drops_probe = [&](uint32_t /*router_index*/, const PathProbe& probe) {
      return probe.destination.get_word(0) == prefix.address.get_word(0) &&
             probe.destination.get_word(1) >> 4 == prefix.address.get_word(1) >> 4;
    };
    path->probe_sources(shard_id, prefixes);
    run_for(250ms);
    EXPECT_TRUE(path->has_unproven_sources(shard_id));
    drops_probe = nullptr;
    run_for(30ms);
    EXPECT_FALSE(path->has_unproven_sources(shard_id));
  }
}

TEST_F(PathMonitorTest, CollectsOnlyTheBlockAndPrefixProbesOfOtherGateways) {
  std::array<uint8_t, max_packet_size> buffer{};
  for (const ProbeKind kind : {ProbeKind::link, ProbeKind::block, ProbeKind::standby, ProbeKind::prefix}) {
    const IpAddress address = IpAddress::from_ipv4(1);
    EXPECT_TRUE(path->handle_packet(
        encode_path_probe({address, 7, 1, ProbeLabel{.kind = kind}.encode(), {address, 1}}, buffer)));
  }
  EXPECT_THAT(path->take_foreign_probes(), testing::SizeIs(2));
}

TEST_F(PathMonitorTest, WritesPauseAndThenLeaveARouterWithoutADefaultRoute) {
  core.stale_index = 0;
  const uint64_t probe_number = path->request_probe(/*is_ipv4=*/true);
  run_for(10ms);
  EXPECT_EQ(path->get_verdict(probe_number), WriteVerdict::confirmed);
  run_for(100ms);
  EXPECT_FALSE(path->is_usable());
  EXPECT_EQ(get_upstream_router(), 0);
  run_for(220ms);
  EXPECT_TRUE(path->is_usable());
  EXPECT_EQ(get_upstream_router(), 1);
  EXPECT_FALSE(path->has_failed());
  run_for(1s);
  EXPECT_THAT(take_gaps(), testing::IsEmpty());
}

TEST_F(PathMonitorTest, NoWriteUsesARouterThatHasLostItsUplinkAndReturnsProbes) {
  core.is_uplink_lost = true;
  run_for(1s, nullptr, [this] { EXPECT_FALSE(path->is_usable()); });
  EXPECT_TRUE(path->is_down() && path->has_failed());
  core.is_uplink_lost = false;
  const TimePoint repair_time = now;
  run_for(200ms);
  EXPECT_TRUE(path->is_usable() && !path->is_down());
  run_for(1s);
  const std::vector<ProbeGap> gaps = take_gaps();
  ASSERT_THAT(gaps, testing::SizeIs(1));
  EXPECT_TRUE(gaps[0].start_time < repair_time - 1200ms && gaps[0].end_time > repair_time - 2 * probe_interval);
}

TEST_F(PathMonitorTest, WritesUseARouterWithoutADefaultRouteIfNoOtherWorks) {
  core.stale_index = 1;
  drops_probe = [](uint32_t router_index, const PathProbe& /*probe*/) { return router_index == 0; };
  run_for(400ms);
  run_for(1s, [&] {
    EXPECT_TRUE(path->is_usable());
    EXPECT_EQ(get_upstream_router(), 1);
  });
}

TEST_F(PathMonitorTest, RandomLossShowsInTheRatioAndIsNoDeadFlow) {
  SeededRandom random(5);
  drops_probe = [&](uint32_t /*router_index*/, const PathProbe& /*probe*/) {
    return random.generate_uint64() % 10 == 0;
  };
  run_for(120s, [&] { ASSERT_EQ(path->get_quality(), PathQuality::full); });
  const PathStatus status = get_status(0);
  EXPECT_NEAR(static_cast<double>(status.lost_probes()) / static_cast<double>(status.sent_probes()), 0.1, 0.025);
}

TEST_F(PathMonitorTest, EarlierFailureOfTheRoutesDoesNotHideADeadMember) {
  run_for(1s);
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) { return !is_link_probe(probe); };
  run_for(2s);
  probing = {};
  run_for(1s);
  EXPECT_EQ(get_status(0).state(), PathStatus::UNROUTED);
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) { return probe.source.port % 2 == 1; };
  run_for(3s);
  EXPECT_EQ(get_status(0).state(), PathStatus::PARTIAL);
}

TEST_F(PathMonitorTest, NewHolderListsAShortLossOfItsRouteBesideAWorkingOne) {
  constexpr ShardId new_shard_id{2};
  const std::vector<PoolBlock> new_blocks{make_block("100.65.0.0/24", "2001:db8:1::/56")};
  run_for(1s);
  path->set_shard(new_shard_id, new_blocks, probing);
  run_for(100ms);
  ShardProbes& probes = path->get_shard_probes(new_shard_id);
  for (int index = 0; index < 4; ++index) {
    probes.take_gaps();
    drops_probe = [&](uint32_t /*router_index*/, const PathProbe& probe) {
      return probe.shard_id == to_underlying(new_shard_id);
    };
    run_for(30ms);
    drops_probe = nullptr;
    run_for(420ms);
    EXPECT_THAT(probes.take_gaps(), testing::ElementsAre(testing::Field(&ProbeGap::has_loss, true))) << index;
  }
}

// The parameter is the number of members. One is dead, and carries neither the link probes nor the block probes.
class AddressHashTest : public testing::TestWithParam<uint32_t>, public PathFixture {
 protected:
  AddressHashTest() : PathFixture(/*router_count=*/1) {
    drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) {
      const uint32_t hash = probe.source.address.bytes.back() ^ probe.destination.bytes.back();
      const uint32_t dead_index = GetParam() == 2 ? 0 : 2;
      return probe.destination.is_ipv4() && !is_link_probe(probe) && hash % GetParam() == dead_index;
    };
  }
};

TEST_P(AddressHashTest, DeadMemberIsFoundAndKeepsAThreadWithoutAShardDegraded) {
  run_for(500ms * static_cast<int>(GetParam() + 1));
  run_for(10s, [&] { ASSERT_EQ(get_status(0).state(), PathStatus::PARTIAL); });
  probing = {};
  run_for(59s, [&] { ASSERT_EQ(path->get_lasting_quality(), PathQuality::degraded); });
  run_for(2s);
  EXPECT_EQ(path->get_lasting_quality(), PathQuality::full);
}

TEST_P(AddressHashTest, HolderSeesTheRepair) {
  run_for(5s);
  drops_probe = nullptr;
  run_for(350ms);
  EXPECT_EQ(path->get_quality(), PathQuality::full);
}

INSTANTIATE_TEST_SUITE_P(Members, AddressHashTest, testing::Values(2, 4, 8));

TEST_F(PathMonitorTest, FilterOfEverySecondSubscriberIsNoDeadFlow) {
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) {
    const auto is_filtered = [](const IpAddress& address) {
      return address.is_ipv4() && address.bytes.back() >= 2 && address.bytes.back() % 2 == 0;
    };
    return is_filtered(probe.source.address) || is_filtered(probe.destination);
  };
  run_for(30s, [&] { ASSERT_EQ(path->get_stable_quality(), PathQuality::full); });
}

// The parameter says whether the port has link addresses.
class PathTargetTest : public testing::TestWithParam<bool>, public PathFixture {
 protected:
  PathTargetTest() : PathFixture(2, GetParam()) {}
};

TEST_P(PathTargetTest, CollectsNoProbeOfAPathThatDropsFullSizePackets) {
  drops_probe = [](uint32_t router_index, const PathProbe& probe) {
    return router_index == 1 && probe.destination.is_ipv4() && probe.size > 1300;
  };
  run_for(400ms);
  std::array<uint8_t, max_packet_size> buffer{};
  const IpAddress address = IpAddress::from_ipv4(1);
  for (const uint8_t router_index : {0, 1}) {
    const ProbeLabel label{.kind = ProbeKind::block, .router_index = router_index};
    path->handle_packet(encode_path_probe({address, 7, 1, label.encode(), {address, 1}, min_path_probe_size}, buffer));
    EXPECT_THAT(path->take_foreign_probes(), testing::SizeIs(router_index == 0 ? 1 : 0));
  }
}

TEST_P(PathTargetTest, UsesTheOnlyPoolThatHasARoute) {
  probing = {};
  run_for(100ms);
  blocks.clear();
  for (const char* prefix :
       {"100.65.0.0/24", "100.66.0.0/24", "100.67.0.0/24", "100.68.0.0/24", "100.69.0.0/24", "100.70.0.0/24"})
    blocks.push_back(make_block(prefix, ""));
  drops_probe = [this](uint32_t /*router_index*/, const PathProbe& probe) {
    return !blocks.back().contains(probe.source.address.to_ipv4());
  };
  probing = {.blocks = BlockProbing::held};
  run_for(250ms);
  run_for(2s, [&] {
    ASSERT_TRUE(path->is_usable());
    ASSERT_FALSE(path->has_failed());
  });
  EXPECT_GT(path->get_route_returns(shard_id, 1).last_time, now - 250ms);
}

TEST_P(PathTargetTest, KeepsThePreviousAddressUntilTheRouterHasTheNewRoute) {
  probing = {.has_standby_route = true};
  run_for(1s);
  drops_probe = [this](uint32_t router_index, const PathProbe& probe) {
    return router_index == 0 && probe.destination == blocks[0].get_holder_probe_address();
  };
  probing = {.blocks = BlockProbing::held};
  run_for(2s, [&] {
    ASSERT_TRUE(path->is_usable());
    ASSERT_EQ(path->get_path_index(), 0);
  });
}

TEST_P(PathTargetTest, StandbyRouteThatARouterSharesWithAnotherGatewayIsNoDeadFlow) {
  probing = {.has_standby_route = true};
  drops_probe = [](uint32_t /*router_index*/, const PathProbe& probe) {
    return !is_link_probe(probe) && probe.source.port % 2 == 1;
  };
  run_for(5s, [&] { ASSERT_EQ(path->get_lasting_quality(), PathQuality::full); });
}

INSTANTIATE_TEST_SUITE_P(LinkAddresses, PathTargetTest, testing::Bool());

}  // namespace
}  // namespace stackbond
