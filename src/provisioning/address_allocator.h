#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "provisioning/address_pools.h"
#include "provisioning/group_prefixes.h"

namespace stackbond {

struct AddressBinding {
  SubscriberAddresses addresses;
  ShardId shard_id{};
  // A subscriber of another shard may have the address. That shard then announces a host route.
  bool is_portable = false;
  uint8_t ipv6_length = 64;
};

// Proposes addresses and checks prefixes against the ledger and its own earlier proposals. The caller makes a proposal
// a binding by creating its key. Conflicts throw std::runtime_error.
//
// It reads only the bindings near those that it examines. A cursor per block, stored in the ledger, says where to look
// for a free address. It skips the addresses that the address history shows as used, until no others are left, so a
// freed address is reused last. A wrong cursor costs time and never yields a wrong binding.
class AddressAllocator {
 public:
  explicit AddressAllocator(LedgerClient& client);

  // Reads every binding at once, which is quicker for many changes.
  void load_all_bindings();
  // Reads at once the routes that check_overlap() would read for each of `prefixes`.
  void load_overlapping_routes(const std::vector<IpPrefix>& prefixes);
  // Reads at once what the next `count` calls of allocate_address() without a shard or a pool probably need.
  void load_next_candidates(size_t count);
  // Returns a free address of the shard with the fewest bindings, or nothing if the pools that offer them
  // for `pool_name` are full. Unless `shard_id` is 0, the address is portable or belongs to that shard.
  std::optional<AddressBinding> allocate_address(ShardId shard_id, const std::string& pool_name = {});
  // Returns whether an incomplete restore keeps allocate_address() from returning some free addresses.
  [[nodiscard]] bool has_withheld_addresses() const { return !withheld_blocks_.empty(); }
  // Returns whether `ipv4_address` is below those that its block offers after an incomplete restore.
  [[nodiscard]] bool is_withheld(uint32_t ipv4_address) const;
  // Returns null if no pool has the address.
  [[nodiscard]] const Pool* find_pool(uint32_t ipv4_address) const;
  [[nodiscard]] bool has_pool(const std::string& pool_name) const;
  // Returns what comes with `ipv4_address`, whether it is free or not.
  [[nodiscard]] AddressBinding describe_address(uint32_t ipv4_address) const;
  // `holder` is a subscriber's name for error messages. A subscriber's routed prefixes may overlap its earlier ones.
  void reserve_address(uint32_t ipv4_address, const std::string& holder);
  void reserve_route(const IpPrefix& prefix, BundleId id, const std::string& holder);
  // Throws if `prefix` overlaps the group's own prefixes, a pool, or a route of another subscriber than `id`.
  void check_overlap(const IpPrefix& prefix, BundleId id = {});
  // Call it after committing the proposals. It does nothing if another process has stored its cursors meanwhile.
  void store_cursors();

  // Returns the condition that no pool has been removed or changed since the allocator read them.
  [[nodiscard]] Transaction::Condition make_pool_condition() const;
  [[nodiscard]] const GroupPrefixes& get_group_prefixes() const { return group_prefixes_; }
  // The counts are exact after load_all_bindings().
  [[nodiscard]] std::vector<PoolUsage> list_pool_usages() const;

 private:
  struct Inputs {
    Revision pool_removal_revision = 0;
    KeyValue cursors;
    // The members, the gateways and the pools.
    std::vector<KeyValue> entries;
    KeyValue withheld_addresses;
  };

  struct Route {
    IpPrefix prefix;
    BundleId id{};
    std::string holder;
  };

  struct Block {
    PoolBlock layout;
    size_t pool_index = 0;
    uint32_t capacity = 0;
    // Until the next load_all_bindings(), it includes addresses that were freed.
    uint32_t bound_count = 0;
    uint32_t first_offset = get_first_offset(layout);
    uint32_t next_offset = first_offset;
    // See provisioning::BlockCursor.
    int64_t max_event_time = 0;

    [[nodiscard]] bool is_exhausted() const { return next_offset - first_offset >= capacity; }
  };

  static Inputs read_inputs(LedgerClient& client);
  AddressAllocator(LedgerClient& client, const Inputs& inputs);
  std::optional<AddressBinding> allocate_after_cursors(const std::string& pool_name);
  // The block with the lowest rank provides the next address.
  [[nodiscard]] std::tuple<bool, int64_t, uint32_t, uint32_t> rank_block(const Block& block);
  // Ignores the cursors. It serves a subscriber that changes its pool, or has lost its address in a restore.
  std::optional<AddressBinding> allocate_for_shard(ShardId shard_id, const std::string& pool_name);
  // Restarts the search among the half of the free addresses that were freed first. Returns false if none is free.
  bool rewind_cursors(const std::string& pool_name);
  std::vector<std::reference_wrapper<Block>> select_blocks(const std::string& pool_name);
  // Like read_release_time(), but returns nothing for a withheld address.
  std::optional<int64_t> find_release_time(const AddressBinding& binding);
  // Returns the time of the address's latest event, 0 if it has none, and nothing unless the address is free.
  std::optional<int64_t> read_release_time(const AddressBinding& binding);
  // Reads the history of the /24 network of `ipv4_address`.
  void load_event_times(uint32_t ipv4_address);
  void load_network(uint32_t ipv4_address);
  [[nodiscard]] AddressBinding make_binding(const Block& block, uint32_t offset) const;
  // Returns false if the address is bound or was proposed.
  bool propose_address(uint32_t ipv4_address, const std::string& holder);
  void check_gateway_capacity();
  void count_address(uint32_t ipv4_address, uint32_t count);
  void load_addresses(const std::vector<std::string>& text_prefixes);
  void load_routes(const std::vector<std::string>& text_prefixes);

  LedgerClient& client_;
  Revision pool_removal_revision_;
  std::optional<ledger::GatewayRecord> smallest_gateway_;
  GroupPrefixes group_prefixes_;
  std::vector<Pool> pools_;
  // In the order of their addresses.
  std::vector<Block> blocks_;
  absl::flat_hash_map<ShardId, uint32_t> shard_bound_counts_;
  uint64_t total_bound_count_ = 0;
  KeyValue stored_cursors_;
  // By their last address.
  std::map<uint32_t, provisioning::WithheldAddresses::Block> withheld_blocks_;
  // The holder of each address that was read or proposed.
  absl::flat_hash_map<uint32_t, std::string> bound_addresses_;
  std::map<PrefixRange, Route> routes_;
  // The upper 24 bits of the addresses that were read.
  absl::flat_hash_set<uint32_t> loaded_networks_;
  // The prefixes whose overlapping routes were read.
  absl::flat_hash_set<std::string> loaded_prefixes_;
  bool has_all_routes_ = false;
  bool has_all_bindings_ = false;
  // The values of `pool_name` for which no address is left.
  absl::flat_hash_set<std::string> full_pool_names_;
  // The upper 24 bits of the free addresses that find_release_time() has examined.
  absl::flat_hash_set<uint32_t> examined_networks_;
  // The addresses that load_next_candidates() has found without a binding and a history.
  absl::flat_hash_set<uint32_t> unused_addresses_;
  // By the upper 24 bits of the addresses whose history was read, the time of each address's latest event.
  absl::flat_hash_map<uint32_t, absl::flat_hash_map<uint32_t, int64_t>> event_times_;
};

// Ends the withholding of addresses after an incomplete restore. Returns false if none is withheld.
bool release_withheld_addresses(LedgerClient& client);

}  // namespace stackbond
