#include "ledger/cells.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "server/refill_plan.h"
#include "server/worker_messages.h"

namespace stackbond {
namespace {

// Hosts and shards are dealt out in turn.
struct CellGroup {
  CellGroup(uint16_t server_count, uint16_t gateway_count, uint32_t thread_count, uint16_t shard_count,
            uint32_t zone_count = 1) {
    for (uint16_t id = 1; id <= server_count; ++id) {
      members[ServerId{id}].set_zone(std::to_string(id % zone_count));
      members[ServerId{id}].set_max_bundles(1000);
    }
    for (uint16_t id = 1; id <= gateway_count; ++id) {
      gateways[GatewayId{id}].set_zone(std::to_string(id % zone_count));
      gateways[GatewayId{id}].set_thread_count(thread_count);
    }
    for (uint16_t id = 1; id <= shard_count; ++id) set_holder(ShardId{id}, id / thread_count % gateway_count + 1);
  }

  void set_holder(ShardId shard_id, uint32_t holder_id) {
    const uint32_t thread_count = gateways.at(static_cast<GatewayId>(holder_id)).thread_count();
    shards[shard_id].set_holder_id(holder_id);
    shards[shard_id].set_trunk_address(fmt::format("{}:{}", holder_id, to_underlying(shard_id) % thread_count));
  }

  // Only the servers of the holder's zone.
  [[nodiscard]] std::map<ShardId, std::set<ServerId>> list_cells() const {
    std::map<ServerId, const ledger::MemberRecord*> records;
    for (const auto& [server_id, record] : members) records[server_id] = &record;
    const std::map<ServerId, ServerPosition> servers = compute_server_positions(records);
    std::map<ShardId, std::set<ServerId>> cells;
    for (const auto& [shard_id, shard] : compute_shard_positions(shards, gateways)) {
      const std::string& zone = gateways.at(static_cast<GatewayId>(shards.at(shard_id).holder_id())).zone();
      std::set<ServerId>& cell = cells[shard_id];
      for (const auto& [server_id, server] : servers) {
        if (members.at(server_id).zone() == zone && get_cell_distance(server, shard) == 0) cell.insert(server_id);
      }
    }
    return cells;
  }

  // Returns the number of pairs of a server and a gateway thread that exchange packets.
  [[nodiscard]] size_t count_busy_pairs() const {
    std::set<std::pair<ServerId, std::string>> pairs;
    for (const auto& [shard_id, cell] : list_cells()) {
      for (const ServerId server_id : cell) pairs.emplace(server_id, shards.at(shard_id).trunk_address());
    }
    return pairs.size();
  }

  // Gives each shard's bundles to the emptiest servers of its cell. Returns the highest load divided by the mean.
  [[nodiscard]] double measure_peak_load() const {
    constexpr int bundles_per_shard = 200;
    const std::map<ShardId, std::set<ServerId>> cells = list_cells();
    std::map<ServerId, double> loads;
    double capacity = 0;
    for (const auto& [server_id, record] : members) capacity += record.max_bundles();
    double peak_load = 0;
    for (int count = 0; count < bundles_per_shard; ++count) {
      for (const auto& [shard_id, cell] : cells) {
        const ServerId server_id = std::ranges::min(cell, {}, [&](ServerId id) { return loads[id]; });
        peak_load = std::max(peak_load, loads[server_id] += 1.0 / members.at(server_id).max_bundles());
      }
    }
    return peak_load * capacity / static_cast<double>(bundles_per_shard * shards.size());
  }

  std::map<ServerId, ledger::MemberRecord> members;
  std::map<GatewayId, ledger::GatewayRecord> gateways;
  std::map<ShardId, ledger::ShardRecord> shards;
};

TEST(CellsTest, SmallRingIsOneCell) {
  for (const auto& [shard_id, cell] : CellGroup(7, 3, 2, 32).list_cells()) EXPECT_EQ(cell.size(), 7);
  for (const auto& [shard_id, cell] : CellGroup(14, 4, 2, 32, 2).list_cells()) EXPECT_EQ(cell.size(), 7);
}

TEST(CellsTest, BusyPairsGrowWithTheGatewayThreadsAndLoadsStayEven) {
  for (const uint16_t server_count : {12, 24, 50, 200}) {
    for (const uint32_t thread_count : {1, 2, 3, 5, 6, 10}) {
      const auto gateway_count = static_cast<uint16_t>(server_count / 4);
      SCOPED_TRACE(fmt::format("server_count={} thread_count={}", server_count, thread_count));
      const CellGroup group(server_count, gateway_count, thread_count, 256);
      for (const auto& [shard_id, cell] : group.list_cells()) ASSERT_GE(cell.size(), min_cell_size);
      EXPECT_LE(group.count_busy_pairs(), 2 * min_cell_size * gateway_count * thread_count);
      EXPECT_LT(group.measure_peak_load(), 1.1);
    }
  }
}

TEST(CellsTest, EachZoneHasItsOwnCells) {
  const CellGroup group(24, 6, 6, 128, 2);
  for (const auto& [shard_id, cell] : group.list_cells()) EXPECT_THAT(cell.size(), testing::AnyOf(4, 5));
  EXPECT_LT(group.measure_peak_load(), 1.1);
}

TEST(CellsTest, LargerServerIsInMoreCells) {
  CellGroup group(24, 6, 6, 128);
  for (const uint16_t id : {1, 2, 3}) group.members[ServerId{id}].set_max_bundles(3000);
  EXPECT_LT(group.measure_peak_load(), 1.15);
}

TEST(CellsTest, EvictionAndTakeoverChangeNoCellOfTheDocumentedSize) {
  CellGroup group(24, 6, 6, 128);
  const std::map<ShardId, std::set<ServerId>> cells = group.list_cells();
  group.members[ServerId{3}].set_is_evicted(true);
  for (const auto& [shard_id, record] : group.shards) {
    if (record.holder_id() == 1) group.set_holder(shard_id, to_underlying(shard_id) % 5 + 2);
  }
  EXPECT_EQ(group.list_cells(), cells);
}

TEST(CellsTest, BundlesOfOneShardSpreadOverAllWorkers) {
  for (const uint32_t shard_count : {1, 2, 6, 32, 128, 256}) {
    for (const uint16_t worker_count : {2, 3, 4, 8}) {
      std::vector<int> counts(worker_count);
      for (uint32_t index = 0; index < 100U * worker_count; ++index)
        ++counts[get_worker_index(BundleId{1 + index * shard_count}, worker_count)];
      EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Gt(70), testing::Lt(130))))
          << "shard_count=" << shard_count;
    }
  }
}

TEST(CellsTest, SamplesHaveEachZonesShareAndChangeLittle) {
  for (const uint16_t server_count : {24, 50, 200}) {
    for (uint32_t column_index = 0; column_index < 6; ++column_index) {
      std::map<ServerId, std::string> zones;
      for (uint16_t id = 1; id <= server_count; ++id) zones[ServerId{id}] = id <= server_count / 2 ? "east" : "west";
      const std::vector<ServerId> witness_ids = select_witnesses(zones, column_index, 6);
      const auto is_east = [&](ServerId id) { return zones.at(id) == "east"; };
      EXPECT_EQ(witness_ids.size(), max_witness_count);
      EXPECT_EQ(std::ranges::count_if(witness_ids, is_east), max_witness_count / 2);
      EXPECT_EQ(std::ranges::count_if(select_monitors(zones, column_index, 6), is_east), max_monitor_count / 2);
      for (uint16_t id = 1; id <= server_count; ++id) {
        std::map<ServerId, std::string> other_zones = zones;
        other_zones.erase(ServerId{id});
        std::vector<ServerId> replaced_ids;
        std::ranges::set_difference(witness_ids, select_witnesses(other_zones, column_index, 6),
                                    std::back_inserter(replaced_ids));
        EXPECT_LE(replaced_ids.size(), 2);
      }
    }
  }
}

TEST(CellsTest, BundleReturnsOnlyWhileBothServersAreNearTheirShares) {
  const auto list_destinations = [](const std::vector<uint32_t>& bundle_counts) {
    std::vector<control::Bid> bids(bundle_counts.size());
    std::map<ServerId, const control::Bid*> bids_by_id;
    for (size_t index = 0; index < bids.size(); ++index) {
      bids[index].set_max_bundles(1000);
      bids[index].set_max_new_bundles(700);
      bids[index].set_bundle_count(bundle_counts[index]);
      bids[index].add_shard_ids(1);
      bids_by_id[static_cast<ServerId>(index + 1)] = &bids[index];
    }
    return list_return_destinations(bids_by_id, ServerId{1}, std::array{ServerId{2}, ServerId{3}});
  };
  EXPECT_THAT(list_destinations({100, 102, 100, 98}), testing::ElementsAre(ServerId{3}, ServerId{2}));
  EXPECT_THAT(list_destinations({100, 105, 100, 95}), testing::ElementsAre(ServerId{3}));
  EXPECT_THAT(list_destinations({95, 100, 100, 105}), testing::IsEmpty());
}

}  // namespace
}  // namespace stackbond
