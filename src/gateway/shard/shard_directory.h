#pragma once

#include <map>
#include <set>
#include <vector>

#include "gateway/shard/shard_placement.h"
#include "ledger/settings_copy.h"
#include "ledger/shard_layout.h"
#include "ledger/store.h"

namespace stackbond {

// One gateway's copy of the ledger's servers, gateways, pools and shards, and the placement that follows from them.
class ShardDirectory {
 public:
  struct Entry {
    // In the order in which their pools were added.
    std::vector<PoolBlock> blocks;
    // The gateway that a pool names, or 0.
    GatewayId home_id{};
    GatewayRanking ranking;
    // The ShardRecord. Its revision is 0 if the shard has never had a holder.
    KeyValue record;
  };

  // The store must run no callback after the destruction of this object.
  ShardDirectory(Store& store, GatewayId self_id, uint32_t thread_index, uint32_t thread_count);

  [[nodiscard]] bool is_loaded() const { return has_group_ && has_pools_; }
  // An entry is never removed.
  [[nodiscard]] const std::map<ShardId, Entry>& get_shards() const { return shards_; }
  // Rises with each change of the gateways, of the set of shards, or of their blocks.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] bool is_drained() const { return is_drained_; }
  [[nodiscard]] const std::map<GatewayId, GatewayDescription>& get_gateways() const { return gateways_; }
  [[nodiscard]] size_t get_gateway_count() const { return gateways_.size(); }
  [[nodiscard]] size_t get_pool_count() const { return pools_.size(); }
  [[nodiscard]] bool is_registered(GatewayId gateway_id) const { return gateways_.contains(gateway_id); }
  [[nodiscard]] bool share_host(GatewayId first_id, GatewayId second_id) const;
  // Return the servers that should be the witnesses of this thread's shards, and the ones among them that are not
  // evicted, in ascending order.
  [[nodiscard]] const std::vector<ServerId>& get_witness_ids() const { return witness_ids_; }
  [[nodiscard]] const std::vector<ServerId>& get_member_witness_ids() const { return member_witness_ids_; }
  // Returns the control addresses of those, and of any other server that the records of these shards still name.
  [[nodiscard]] const std::map<ServerId, SocketAddress>& get_witness_addresses() const { return witness_addresses_; }
  // Returns whether the member record that had `revision` is known to have changed since.
  [[nodiscard]] bool has_membership_ended(ServerId server_id, Revision revision) const;
  [[nodiscard]] bool has_workers(ServerId server_id) const {
    return servers_.contains(server_id) && servers_.at(server_id).has_workers;
  }

  // Returns the index of `gateway_id` in the shard's ranking, or its size for an unknown gateway.
  [[nodiscard]] size_t get_rank(ShardId shard_id, GatewayId gateway_id) const;
  // Returns how many gateways would be a better standby for `holder_id`. Those of other zones and hosts are better.
  [[nodiscard]] size_t get_standby_rank(ShardId shard_id, GatewayId holder_id, GatewayId gateway_id) const;
  [[nodiscard]] const SettingsCopy& get_settings() const { return settings_; }

 private:
  struct Server {
    SocketAddress control_address;
    std::string zone;
    bool is_evicted = false;
    bool has_workers = false;
  };

  void apply_shard(ShardId shard_id, const KeyValue& entry);
  void select_witness_ids();
  void update_witness_addresses();
  void apply_group_update(const WatchUpdate& update);
  void apply_member(ServerId server_id, const KeyValue& entry);
  void apply_pool_update(const WatchUpdate& update);
  void update_placement();

  GatewayId self_id_;
  uint32_t thread_index_;
  uint32_t thread_count_;
  std::map<GatewayId, GatewayDescription> gateways_;
  // Without those that have left the group.
  std::map<ServerId, Server> servers_;
  std::vector<ServerId> witness_ids_;
  std::vector<ServerId> member_witness_ids_;
  // The witnesses of each record of this thread's shards, and of its earlier leases.
  std::map<ShardId, std::set<ServerId>> recorded_witness_ids_;
  std::map<ServerId, SocketAddress> witness_addresses_;
  std::map<ServerId, Revision> member_revisions_;
  Revision highest_revision_ = 0;
  // By the index in the key. A pool is never removed or changed.
  std::map<uint32_t, ledger::PoolRecord> pools_;
  std::map<ShardId, Entry> shards_;
  SettingsCopy settings_;
  uint64_t version_ = 0;
  bool has_group_ = false;
  bool has_pools_ = false;
  bool is_drained_ = false;
};

}  // namespace stackbond
