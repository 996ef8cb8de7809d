#include "lab/deployment/fault_effects.h"

#include <gmock/gmock.h>

namespace stackbond::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::UnorderedElementsAre;

constexpr FabricHost server_0 = get_server_host(0);
constexpr FabricHost server_1 = get_server_host(1);
constexpr FabricHost server_2 = get_server_host(2);

FaultEffects combine_faults(const std::vector<AppliedFault>& faults) { return combine_fault_effects(faults, {3, 1}); }

TEST(FaultEffectsTest, ServersOfOnePartitionStillReachEachOther) {
  const Fault fault{
      .kind = FaultKind::server_partition, .direction = FaultDirection::outbound, .peers = PartitionPeers::servers};
  EXPECT_THAT(combine_faults({{fault, {0, 1}}}).blocked_pairs,
              UnorderedElementsAre(Pair(server_0, server_2), Pair(server_1, server_2)));
}

TEST(FaultEffectsTest, CorePartitionSeparatesTheGateways) {
  const Fault fault{
      .kind = FaultKind::server_partition, .direction = FaultDirection::inbound, .peers = PartitionPeers::core};
  const FaultEffects effects = combine_faults({{fault, {1}}});
  EXPECT_THAT(effects.blocked_pairs, UnorderedElementsAre(Pair(get_gateway_host(0), server_1)));
  EXPECT_FALSE(effects.is_separated_from_sites(1));
}

TEST(FaultEffectsTest, ListedPeersAreSeparatedBothWays) {
  const Fault fault{.kind = FaultKind::server_partition, .peers = PartitionPeers::listed, .peer_indexes = {2}};
  EXPECT_THAT(combine_faults({{fault, {0}}}).blocked_pairs,
              UnorderedElementsAre(Pair(server_0, server_2), Pair(server_2, server_0)));
}

TEST(FaultEffectsTest, GatewayLosesOnlyItsCoreLink) {
  const Fault fault{.kind = FaultKind::gateway_partition, .peers = PartitionPeers::core};
  EXPECT_THAT(combine_faults({{fault}}).blocked_pairs,
              UnorderedElementsAre(Pair(get_gateway_host(0), core_host), Pair(core_host, get_gateway_host(0))));
}

TEST(FaultEffectsTest, LossOfTheWholeFabricAppliesOnceToEachLink) {
  const Fault fault{.kind = FaultKind::fabric_loss, .filter_scope = FilterScope::fabric, .drop_rule = {50}};
  const FaultEffects effects = combine_faults({{fault}});
  const auto compute_loss = [&](FabricHost sender, FabricHost receiver) {
    return compute_loss_probability(effects.filters, sender, receiver, {.size = 100});
  };
  for (const FabricHost peer : {server_1, get_gateway_host(0), sites_host}) {
    EXPECT_EQ(compute_loss(server_0, peer), 0.5) << peer.get_name();
    EXPECT_EQ(compute_loss(peer, server_0), 0.5) << peer.get_name();
  }
  EXPECT_EQ(compute_loss(core_host, get_gateway_host(0)), 0);
  EXPECT_EQ(compute_loss(management_host, server_0), 0);
}

TEST(FaultEffectsTest, PortBlockMatchesOnlyItsPortProtocolDirectionAndPeer) {
  const Fault fault{.kind = FaultKind::port_block,
                    .direction = FaultDirection::inbound,
                    .peers = PartitionPeers::listed,
                    .peer_indexes = {2},
                    .drop_rule = {.ports = {4702}, .protocol = TransportProtocol::udp}};
  const std::vector<PacketFilter> filters = combine_faults({{fault, {0}}}).filters;
  const PacketTraits packet{TransportProtocol::udp, 4702, 1, 100};
  EXPECT_EQ(compute_loss_probability(filters, server_2, server_0, packet), 1);
  EXPECT_EQ(compute_loss_probability(filters, server_0, server_2, packet), 0);
  EXPECT_EQ(compute_loss_probability(filters, server_1, server_0, packet), 0);
  EXPECT_EQ(compute_loss_probability(filters, server_2, server_0, {TransportProtocol::tcp, 4702, 1, 100}), 0);
  EXPECT_EQ(compute_loss_probability(filters, server_2, server_0, {TransportProtocol::udp, 4701, 1, 100}), 0);
}

TEST(FaultEffectsTest, OverlappingFaultsEndIndependently) {
  std::vector<AppliedFault> faults{{{.kind = FaultKind::server_crash}, {0}},
                                   {{.kind = FaultKind::server_pause}, {0, 1}}};
  EXPECT_THAT(combine_faults(faults).server_states, ElementsAre(RunState::killed, RunState::paused, RunState::running));
  EXPECT_TRUE(combine_faults(faults).is_separated_from_sites(0));
  faults[0].end_time = TimePoint{};
  EXPECT_THAT(combine_faults(faults).server_states, ElementsAre(RunState::paused, RunState::paused, RunState::running));
  EXPECT_THAT(combine_faults(faults).blocked_pairs, testing::IsEmpty());
}

TEST(FaultEffectsTest, ZoneCrashStopsItsServersAndGateways) {
  const std::vector<AppliedFault> faults{{{.kind = FaultKind::zone_crash, .zone_index = 1}}};
  const FaultEffects effects = combine_fault_effects(faults, {4, 2, 2});
  using enum RunState;
  EXPECT_THAT(effects.server_states, ElementsAre(running, running, killed, killed));
  EXPECT_THAT(effects.gateway_states, ElementsAre(running, killed));
  EXPECT_EQ(effects.ledger_host_state, running);
  EXPECT_TRUE(effects.is_separated_from_sites(2));
}

TEST(FaultEffectsTest, ZonePartitionCutsOnlyTheSelectedLinks) {
  const auto list_peers = [](const Fault& fault) {
    const std::vector<AppliedFault> faults{{fault}};
    std::set<FabricHost> peers;
    for (const auto& [sender, receiver] : combine_fault_effects(faults, {2, 2, 2}).blocked_pairs) {
      if (sender == server_0) peers.insert(receiver);
    }
    return peers;
  };
  const FabricHost gateway_1 = get_gateway_host(1);
  EXPECT_THAT(list_peers({.kind = FaultKind::zone_partition}), ElementsAre(server_1, gateway_1, ledger_host));
  EXPECT_THAT(list_peers({.kind = FaultKind::zone_partition, .peer_zone_indexes = {1}}),
              ElementsAre(server_1, gateway_1));
  EXPECT_THAT(list_peers({.kind = FaultKind::zone_partition, .cuts_routers = true}),
              ElementsAre(server_1, gateway_1, core_host, sites_host, ledger_host));
}

TEST(AddressPlanTest, NoZoneHasAMajorityOfTheLedger) {
  for (size_t group_size = 2; group_size <= 40; ++group_size) {
    for (size_t zone_count = 2; zone_count <= group_size; ++zone_count) {
      const HostLayout layout{group_size, 2, zone_count};
      const std::vector<FabricHost> members = layout.list_ledger_members();
      EXPECT_EQ(std::set(members.begin(), members.end()).size(), list_ledger_hosts(group_size).size());
      for (const FabricHost member : members) {
        const auto is_in_zone = [&](FabricHost other) { return !layout.is_between_zones(member, other); };
        EXPECT_LT(2 * std::ranges::count_if(members, is_in_zone), std::ssize(members));
        EXPECT_LT(member.index, group_size);
      }
    }
  }
}

TEST(AddressPlanTest, LedgerMembersAreSpreadEvenly) {
  EXPECT_THAT(list_ledger_hosts(24), ElementsAre(0, 4, 9, 14, 19));
  EXPECT_THAT(list_ledger_hosts(4), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_ledger_hosts(1), ElementsAre(0, 0, 0));
}

TEST(AddressPlanTest, GatewaysDivideTheSharedAddressSpace) {
  EXPECT_EQ(get_ipv4_pool(0, 1).to_string(), "100.64.0.0/10");
  EXPECT_EQ(get_ipv4_pool(2, 3).to_string(), "100.96.0.0/12");
}

}  // namespace
}  // namespace stackbond::lab
