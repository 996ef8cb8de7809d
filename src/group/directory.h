#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/address.h"
#include "group/control_context.h"
#include "group/owner_placement.h"
#include "ledger/profile_table.h"
#include "ledger/records.pb.h"
#include "ledger/settings_copy.h"
#include "ledger/shard_layout.h"
#include "wire/outage_policy.h"

namespace stackbond {

struct Member {
  ledger::MemberRecord record;
  Revision revision = 0;
  SocketAddress control_address;
  SocketAddress tunnel_address;
  // Nothing for a forward-only server.
  std::optional<uint32_t> seed;
  Location location;
  ServerPosition position;

  [[nodiscard]] bool is_active() const { return !record.is_evicted(); }
  [[nodiscard]] Incarnation get_incarnation() const { return Incarnation{record.incarnation()}; }
};

struct Rebalance {
  ledger::RebalanceRecord record;
  // 0 while no rebalance runs.
  Revision revision = 0;
};

// This server's copy of the ledger's members and gateways. It may lag, so a decision that relies on it is committed on
// the condition that the member records have not changed.
class Directory {
 public:
  explicit Directory(ControlContext& context);

  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // Returns whether the directory has changed since the previous call.
  bool take_change() { return std::exchange(has_changed_, false); }

  // Includes evicted members.
  [[nodiscard]] const std::map<ServerId, Member>& get_members() const { return members_; }
  [[nodiscard]] const std::vector<ServerId>& get_active_ids() const { return active_ids_; }
  // Returns the trunk address of each shard's holder.
  [[nodiscard]] const boost::container::flat_map<ShardId, SocketAddress>& get_shard_addresses() const {
    return shard_addresses_;
  }
  [[nodiscard]] const ShardLocations& get_shard_locations(ShardId shard_id) const;
  [[nodiscard]] GatewayId get_standby_id(ShardId shard_id) const;
  // Only the holder's zone counts, and no forward-only server.
  [[nodiscard]] bool is_in_cell(ServerId server_id, ShardId shard_id) const;
  // Returns the active servers for which that holds.
  [[nodiscard]] const std::vector<ServerId>& get_cell_ids(ShardId shard_id) const;
  // Returns the address of each thread of each registered gateway.
  [[nodiscard]] const std::map<GatewayId, std::vector<SocketAddress>>& get_gateway_threads() const {
    return gateway_threads_;
  }
  [[nodiscard]] uint32_t get_column_count() const { return column_count_; }
  // Returns whether the group is so small that every worker monitors every gateway thread.
  [[nodiscard]] bool has_full_mesh() const { return members_.size() <= max_monitor_count; }
  // They are selected from the active servers and this one.
  [[nodiscard]] const std::vector<ServerId>& get_monitor_ids(uint32_t column_index) const;
  // Returns the number of members, evicted or not, that are not forward-only.
  [[nodiscard]] size_t get_bidder_count() const { return bidder_count_; }
  // Returns how many of those one failure can take away.
  [[nodiscard]] size_t get_largest_loss_count() const { return largest_loss_count_; }

  [[nodiscard]] bool is_drained(ServerId server_id) const { return drained_ids_.contains(server_id); }
  // Returns whether the server bids: it is registered, and neither forward-only nor drained by an operator.
  [[nodiscard]] bool accepts_bundles(ServerId server_id) const {
    const Member* member = find_member(server_id);
    return member != nullptr && member->seed && !is_drained(server_id);
  }
  [[nodiscard]] const Rebalance& get_rebalance() const { return rebalance_; }
  // Returns nothing until an operator has set one.
  [[nodiscard]] std::optional<OutagePolicy> get_outage_policy() const { return outage_policy_; }
  // A change replaces the table.
  [[nodiscard]] const std::shared_ptr<const ProfileTable>& get_profiles() const { return profiles_; }
  [[nodiscard]] const SettingsCopy& get_settings() const { return settings_; }
  // This copy has every change up to the returned revision.
  [[nodiscard]] Revision get_highest_revision() const { return highest_revision_; }

  [[nodiscard]] const Member* find_member(ServerId server_id) const;
  // Returns 0 for an unknown server.
  [[nodiscard]] Revision get_member_revision(ServerId server_id) const;
  [[nodiscard]] bool is_active(ServerId server_id, Incarnation incarnation) const;
  [[nodiscard]] bool has_active_owner(const ledger::BundleRecord& record) const;
  // An orphan has lost its owner while its site may still be connected.
  [[nodiscard]] bool is_orphan(const ledger::BundleRecord& record) const;

 private:
  void handle_update(const WatchUpdate& update);
  void apply_member(ServerId server_id, const KeyValue& entry);
  void update_gateway_threads();
  void update_server_positions();
  void apply_maintenance(const KeyValue& entry);
  void apply_profiles(const WatchUpdate& update);
  void apply_shard(ShardId shard_id, const KeyValue& entry);

  ServerId self_id_;
  std::map<ServerId, Member> members_;
  std::vector<ServerId> active_ids_;
  boost::container::flat_map<ShardId, SocketAddress> shard_addresses_;
  std::map<ShardId, ledger::ShardRecord> shard_records_;
  std::map<GatewayId, ledger::GatewayRecord> gateway_records_;
  // Derived from the two maps above.
  std::map<ShardId, ShardLocations> shard_locations_;
  std::map<GatewayId, std::vector<SocketAddress>> gateway_threads_;
  uint32_t column_count_ = 1;
  // Both are filled on demand.
  mutable std::map<uint32_t, std::vector<ServerId>> monitor_ids_;
  mutable std::map<ShardId, std::vector<ServerId>> cell_ids_;
  std::set<ServerId> drained_ids_;
  Rebalance rebalance_;
  SettingsCopy settings_;
  Revision highest_revision_ = 0;
  std::optional<OutagePolicy> outage_policy_;
  // Null until the directory is loaded.
  std::shared_ptr<const ProfileTable> profiles_;
  size_t bidder_count_ = 0;
  size_t largest_loss_count_ = 0;
  bool is_loaded_ = false;
  bool has_changed_ = false;
};

}  // namespace stackbond
