#pragma once

// A shard's *cell* is the few servers that should own its bundles, so that each thread has few busy trunks. It is a
// pure function of the ledger's records, and safety does not depend on it. journal/cells.md has the design.
//
// The servers of one zone and one seed_bid divide a *ring* of length 1 in proportion to max_bundles. The shards divide
// the same length equally, first into *columns* by the index of their gateway thread, and then by holder. A cell is the
// servers near its shard's arc. No eviction changes a cell, and neither does a takeover while columns are narrow.
//
// Each column also has two samples of the servers: the *monitors*, by whose trunks its gateway threads compare their
// health, and the *witnesses* of its leases.

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "ledger/records.pb.h"

namespace stackbond {

// A ring with fewer than twice as many servers is one cell.
inline constexpr uint32_t min_cell_size = 4;
inline constexpr size_t max_monitor_count = 8;
inline constexpr size_t max_witness_count = 24;

struct Arc {
  double center = 0.5;
  double length = 1;
};

// The default is in every cell.
struct ServerPosition {
  Arc arc;
  // Equal for the servers of one ring, and less than the number of members.
  uint32_t ring_index = 0;
  uint32_t ring_size = 0;

  [[nodiscard]] bool has_several_cells() const { return ring_size >= 2 * min_cell_size; }
};

// The default has every server in its cell.
struct ShardPosition {
  // The shards of one column have the same thread index at every gateway.
  uint32_t column_index = 0;
  Arc column;
  // The part of `column` that has the shards of the holder's thread.
  Arc thread;
};

// `thread_counts` has an element for each gateway.
uint32_t count_columns(const std::vector<uint32_t>& thread_counts);

std::map<ServerId, ServerPosition> compute_server_positions(
    const std::map<ServerId, const ledger::MemberRecord*>& members);
std::map<ShardId, ShardPosition> compute_shard_positions(const std::map<ShardId, ledger::ShardRecord>& shards,
                                                         const std::map<GatewayId, ledger::GatewayRecord>& gateways);

// Returns 0 for a server of the shard's cell, and otherwise about how many servers it is away from the cell.
uint32_t get_cell_distance(const ServerPosition& server, const ShardPosition& shard);

// Both take each zone's share of the servers, and return them in ascending order. One server's arrival or departure
// replaces at most two.
std::vector<ServerId> select_monitors(const std::map<ServerId, std::string>& zones, uint32_t column_index,
                                      uint32_t column_count);
std::vector<ServerId> select_witnesses(const std::map<ServerId, std::string>& zones, uint32_t column_index,
                                       uint32_t column_count);

}  // namespace stackbond
