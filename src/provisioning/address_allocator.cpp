#include "provisioning/address_allocator.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "ledger/provisioning.pb.h"
#include "ledger/restore_keys.h"
#include "provisioning/audited_commit.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {
namespace {

bool has_overlap(const Pool& pool, const PrefixRange& range) {
  return PrefixRange(pool.ipv4_prefix).overlaps(range) ||
         (pool.ipv6_prefix && PrefixRange(*pool.ipv6_prefix).overlaps(range));
}

std::string describe_holder(const KeyValue& entry) { return "the subscriber with id " + entry.value; }

std::map<GatewayId, ledger::GatewayRecord> parse_gateways(const std::vector<KeyValue>& entries) {
  std::map<GatewayId, ledger::GatewayRecord> gateways;
  for (const KeyValue& entry : entries) {
    if (const auto id = entry.key.starts_with(gateway_prefix) ? parse_key_id(entry.key) : std::nullopt)
      gateways[static_cast<GatewayId>(*id)] = parse_ledger_record<ledger::GatewayRecord>(entry);
  }
  return gateways;
}

// Returns the text with which every address of the same /24 begins.
std::string format_network(uint32_t ipv4_address) {
  const std::string text = IpAddress::from_ipv4(ipv4_address).to_string();
  return text.substr(0, text.rfind('.') + 1);
}

}  // namespace

AddressAllocator::AddressAllocator(LedgerClient& client) : AddressAllocator(client, read_inputs(client)) {}

AddressAllocator::Inputs AddressAllocator::read_inputs(LedgerClient& client) {
  // The revision of pool_removal_key must precede the pools.
  const std::vector<KeyValue> entries = client.read_keys(
      {std::string(pool_removal_key), std::string(allocation_cursors_key), std::string(withheld_addresses_key)});
  return {entries[0].revision, entries[1],
          client.read_prefixes("", {std::string(member_prefix), std::string(gateway_prefix), std::string(pool_prefix)}),
          entries[2]};
}

AddressAllocator::AddressAllocator(LedgerClient& client, const Inputs& inputs)
    : client_(client),
      pool_removal_revision_(inputs.pool_removal_revision),
      smallest_gateway_(find_smallest_gateway(parse_gateways(inputs.entries))),
      group_prefixes_(client, inputs.entries),
      pools_(parse_pools(inputs.entries)),
      stored_cursors_(inputs.cursors) {
  const auto cursors = parse_ledger_record<provisioning::AllocationCursors>(stored_cursors_);
  absl::flat_hash_map<uint32_t, const provisioning::BlockCursor*> cursors_by_address;
  for (const provisioning::BlockCursor& cursor : cursors.blocks()) cursors_by_address[cursor.first_address()] = &cursor;
  for (size_t pool_index = 0; pool_index < pools_.size(); ++pool_index) {
    for (const PoolBlock& layout : list_blocks(pools_[pool_index])) {
      Block& block = blocks_.emplace_back(Block{layout, pool_index, get_capacity(layout)});
      const auto cursor = cursors_by_address.find(layout.ipv4_prefix.address.to_ipv4());
      if (cursor == cursors_by_address.end()) continue;
      block.next_offset = std::max(cursor->second->next_offset(), block.first_offset);
      block.max_event_time = cursor->second->max_event_time();
      count_address(cursor->first, cursor->second->bound_count());
    }
  }
  const auto withheld = parse_ledger_record<provisioning::WithheldAddresses>(inputs.withheld_addresses);
  for (const auto& block : withheld.blocks()) withheld_blocks_[block.last_address()] = block;
  if (stored_cursors_.revision == 0) load_all_bindings();
}

void AddressAllocator::load_all_bindings() {
  if (std::exchange(has_all_bindings_, true)) return;
  load_addresses({""});
  if (!std::exchange(has_all_routes_, true)) load_routes({""});
  shard_bound_counts_.clear();
  total_bound_count_ = 0;
  for (Block& block : blocks_) block.bound_count = 0;
  for (const auto& [address, holder] : bound_addresses_) count_address(address, 1);
}

void AddressAllocator::load_overlapping_routes(const std::vector<IpPrefix>& prefixes) {
  // Each prefix costs some tens of reads.
  constexpr size_t max_incremental_count = 32;
  if (has_all_routes_) return;
  has_all_routes_ = prefixes.size() > max_incremental_count;
  if (has_all_routes_) return load_routes({""});
  for (const IpPrefix& prefix : prefixes) {
    if (loaded_prefixes_.insert(prefix.to_string()).second) load_routes(list_overlap_text_prefixes(prefix));
  }
}

std::optional<AddressBinding> AddressAllocator::allocate_for_shard(ShardId shard_id, const std::string& pool_name) {
  std::optional<AddressBinding> best_binding;
  // The release time, and whether the address needs a host route.
  std::pair best_rank(INT64_MAX, true);
  for (const Block& block : select_blocks(pool_name)) {
    const bool needs_host_route = block.layout.shard_id != shard_id;
    const std::pair min_rank(int64_t{0}, needs_host_route);
    for (uint32_t index = 0; index < block.capacity && min_rank < best_rank; ++index) {
      const AddressBinding binding = make_binding(block, block.first_offset + index);
      if (needs_host_route && !binding.is_portable) break;
      const std::pair rank(find_release_time(binding).value_or(INT64_MAX), needs_host_route);
      if (rank.first == INT64_MAX || rank >= best_rank) continue;
      best_rank = rank;
      best_binding = binding;
    }
  }
  if (best_binding) propose_address(best_binding->addresses.ipv4_address, {});
  return best_binding;
}

std::optional<AddressBinding> AddressAllocator::allocate_address(ShardId shard_id, const std::string& pool_name) {
  if (shard_id != ShardId{}) return allocate_for_shard(shard_id, pool_name);
  while (!full_pool_names_.contains(pool_name)) {
    if (const std::optional<AddressBinding> binding = allocate_after_cursors(pool_name)) return binding;
    if (!rewind_cursors(pool_name)) full_pool_names_.insert(pool_name);
  }
  return std::nullopt;
}

bool AddressAllocator::is_withheld(uint32_t ipv4_address) const {
  const auto block = withheld_blocks_.lower_bound(ipv4_address);
  return block != withheld_blocks_.end() && ipv4_address >= block->second.first_address() &&
         ipv4_address < block->second.first_offered_address();
}

const Pool* AddressAllocator::find_pool(uint32_t ipv4_address) const {
  const auto pool = std::ranges::find_if(
      pools_, [&](const Pool& candidate) { return PrefixRange(candidate.ipv4_prefix).contains(ipv4_address); });
  return pool != pools_.end() ? &*pool : nullptr;
}

bool AddressAllocator::has_pool(const std::string& pool_name) const {
  return std::ranges::any_of(pools_, [&](const Pool& pool) { return pool.settings.name == pool_name; });
}

bool AddressAllocator::rewind_cursors(const std::string& pool_name) {
  load_all_bindings();
  std::vector<int64_t> times;
  for (const Block& block : select_blocks(pool_name)) {
    for (uint32_t index = 0; index < block.capacity; ++index) {
      if (const auto time = find_release_time(make_binding(block, block.first_offset + index))) times.push_back(*time);
    }
  }
  if (times.empty()) return false;
  std::ranges::sort(times);
  for (Block& block : select_blocks(pool_name)) {
    block.next_offset = block.first_offset;
    block.max_event_time = times.front() == 0 ? 0 : times[(times.size() - 1) / 2];
  }
  return true;
}

std::optional<int64_t> AddressAllocator::find_release_time(const AddressBinding& binding) {
  const uint32_t address = binding.addresses.ipv4_address;
  const auto block = withheld_blocks_.lower_bound(address);
  if (block == withheld_blocks_.end() || address < block->second.first_address()) return read_release_time(binding);
  if (is_withheld(address) || read_release_time(binding) != 0) return std::nullopt;
  return 0;
}

std::optional<int64_t> AddressAllocator::read_release_time(const AddressBinding& binding) {
  const uint32_t address = binding.addresses.ipv4_address;
  // A host may have joined the group with an address of an existing pool, or the plan may have dropped the pool.
  if (!group_prefixes_.is_usable(binding.addresses)) return std::nullopt;
  load_network(address);
  if (bound_addresses_.contains(address)) return std::nullopt;
  if (unused_addresses_.contains(address)) return 0;
  // The first candidate is usually unused, which saves reading its neighbours' history.
  if (!has_all_bindings_ && examined_networks_.insert(address >> 8).second &&
      client_.read_prefixes(binding_history_prefix, {IpAddress::from_ipv4(address).to_string() + "@"}).empty())
    return 0;
  if (!event_times_.contains(address >> 8)) load_event_times(address);
  return event_times_[address >> 8][address];
}

void AddressAllocator::load_event_times(uint32_t ipv4_address) {
  std::vector<std::string> networks;
  const auto add_network = [&](uint32_t address) {
    if (event_times_.try_emplace(address >> 8).second) networks.push_back(format_network(address));
  };
  add_network(ipv4_address);
  // A bulk change takes addresses from all blocks in turn, and would wait a round trip of the ledger for each.
  for (const Block& block : has_all_bindings_ ? std::span(blocks_) : std::span<Block>())
    add_network(block.layout.ipv4_prefix.address.to_ipv4() + block.next_offset);
  const size_t start = binding_history_prefix.size();
  for (const KeyValue& entry : client_.read_prefixes(binding_history_prefix, std::move(networks))) {
    if (const auto other = IpAddress::parse(entry.key.substr(start, entry.key.find('@') - start)))
      event_times_[other->to_ipv4() >> 8][other->to_ipv4()] =
          parse_ledger_record<provisioning::BindingEvent>(entry).time();
  }
}

void AddressAllocator::load_network(uint32_t ipv4_address) {
  if (!has_all_bindings_ && !unused_addresses_.contains(ipv4_address) &&
      loaded_networks_.insert(ipv4_address >> 8).second)
    load_addresses({format_network(ipv4_address)});
}

std::vector<std::reference_wrapper<AddressAllocator::Block>> AddressAllocator::select_blocks(
    const std::string& pool_name) {
  std::vector<std::reference_wrapper<Block>> blocks;
  blocks.reserve(blocks_.size());
  for (Block& block : blocks_) {
    if (pools_[block.pool_index].offers_addresses(pool_name)) blocks.emplace_back(block);
  }
  return blocks;
}

std::tuple<bool, int64_t, uint32_t, uint32_t> AddressAllocator::rank_block(const Block& block) {
  return {block.is_exhausted(), block.max_event_time, shard_bound_counts_[block.layout.shard_id], block.bound_count};
}

void AddressAllocator::load_next_candidates(size_t count) {
  if (has_all_bindings_ || count == 0) return;
  auto blocks = select_blocks("");
  std::ranges::stable_sort(blocks, {}, [this](const Block& block) { return rank_block(block); });
  std::vector<std::string> key_prefixes;
  for (size_t index = 0; index < count && !blocks.empty(); ++index) {
    const Block& block = blocks[index % blocks.size()];
    const auto address =
        static_cast<uint32_t>(block.layout.ipv4_prefix.address.to_ipv4() + block.next_offset + index / blocks.size());
    const std::string text = IpAddress::from_ipv4(address).to_string();
    key_prefixes.insert(key_prefixes.end(),
                        {make_binding_key(text), fmt::format("{}{}@", binding_history_prefix, text)});
    unused_addresses_.insert(address);
  }
  for (const KeyValue& entry : client_.read_prefixes("", std::move(key_prefixes))) {
    const size_t start = entry.key.rfind('/') + 1;
    unused_addresses_.erase(parse_ipv4_address(entry.key.substr(start, entry.key.find('@') - start)));
  }
}

std::optional<AddressBinding> AddressAllocator::allocate_after_cursors(const std::string& pool_name) {
  for (const auto blocks = select_blocks(pool_name); !blocks.empty();) {
    Block& block = std::ranges::min(blocks, {}, [this](const Block& candidate) { return rank_block(candidate); });
    if (block.is_exhausted()) break;
    while (!block.is_exhausted()) {
      const AddressBinding binding = make_binding(block, block.next_offset++);
      const std::optional<int64_t> release_time = find_release_time(binding);
      if (!release_time || release_time > block.max_event_time) continue;
      if (propose_address(binding.addresses.ipv4_address, {})) return binding;
    }
  }
  return std::nullopt;
}

AddressBinding AddressAllocator::make_binding(const Block& block, uint32_t offset) const {
  return {block.layout.get_addresses(offset), block.layout.shard_id, pools_[block.pool_index].shard_count != 0,
          block.layout.ipv6_length};
}

AddressBinding AddressAllocator::describe_address(uint32_t ipv4_address) const {
  const char* cause = "";
  for (const Block& block : blocks_) {
    const uint64_t offset = ipv4_address - block.layout.ipv4_prefix.address.to_ipv4();
    if (offset - block.first_offset < block.capacity) return make_binding(block, static_cast<uint32_t>(offset));
    if (block.layout.has_probe_addresses &&
        (offset < block.first_offset || offset + 1 == PrefixRange(block.layout.ipv4_prefix).size))
      cause = ": the gateways' probes use it; see `pool add --all-addresses`";
  }
  throw std::runtime_error(fmt::format("the address {} is not a usable address of any pool{}",
                                       IpAddress::from_ipv4(ipv4_address).to_string(), cause));
}

void AddressAllocator::reserve_address(uint32_t ipv4_address, const std::string& holder) {
  if (propose_address(ipv4_address, holder)) return;
  throw std::runtime_error(fmt::format("the address {} is bound to {} or in its quarantine",
                                       IpAddress::from_ipv4(ipv4_address).to_string(),
                                       bound_addresses_.at(ipv4_address)));
}

void AddressAllocator::reserve_route(const IpPrefix& prefix, BundleId id, const std::string& holder) {
  check_overlap(prefix, id);
  routes_.emplace(prefix, Route{prefix, id, holder});
}

void AddressAllocator::check_overlap(const IpPrefix& prefix, BundleId id) {
  group_prefixes_.reject_overlap(prefix);
  const PrefixRange range(prefix);
  for (const Pool& pool : pools_) {
    if (!has_overlap(pool, range)) continue;
    throw std::runtime_error(fmt::format("{} overlaps the pool {}{}", prefix.to_string(), pool.ipv4_prefix.to_string(),
                                         pool.ipv6_prefix ? " and " + pool.ipv6_prefix->to_string() : ""));
  }
  load_overlapping_routes({prefix});
  const auto check_route = [&](const Route& route) {
    if (id != BundleId{} && route.id == id) return;
    throw std::runtime_error(fmt::format("{} overlaps {}, which is routed to {} or in its quarantine",
                                         prefix.to_string(), route.prefix.to_string(), route.holder));
  };
  // Routes of different subscribers are disjoint, and a subscriber has few. So an enclosing route is among the nearest
  // lower ones that have one holder.
  PrefixRange start = range;
  start.size = 0;
  const auto first_inner = routes_.lower_bound(start);
  const auto nearest_lower = std::make_reverse_iterator(first_inner);
  for (auto lower = nearest_lower; lower != routes_.rend() && lower->second.id == nearest_lower->second.id; ++lower) {
    if (lower->first.overlaps(range)) check_route(lower->second);
    if (lower->second.id == BundleId{}) break;
  }
  for (auto inner = first_inner; inner != routes_.end() && inner->first.overlaps(range); ++inner) {
    check_route(inner->second);
  }
}

void AddressAllocator::store_cursors() {
  provisioning::AllocationCursors cursors;
  for (const Block& block : blocks_) {
    provisioning::BlockCursor& cursor = *cursors.add_blocks();
    cursor.set_first_address(block.layout.ipv4_prefix.address.to_ipv4());
    cursor.set_next_offset(block.next_offset);
    cursor.set_max_event_time(block.max_event_time);
    cursor.set_bound_count(block.bound_count);
  }
  const auto& [key, stored_value, revision] = stored_cursors_;
  const std::string value = cursors.SerializeAsString();
  if (value != stored_value) client_.commit_transactions({{{{key, revision}}, {{key, value}}}});
}

std::vector<PoolUsage> AddressAllocator::list_pool_usages() const {
  std::vector<PoolUsage> usages(pools_.size());
  for (const Block& block : blocks_) {
    PoolUsage& usage = usages[block.pool_index];
    usage = {pools_[block.pool_index], usage.bound_count + block.bound_count, usage.capacity + block.capacity};
  }
  return usages;
}

bool AddressAllocator::propose_address(uint32_t ipv4_address, const std::string& holder) {
  load_network(ipv4_address);
  if (bound_addresses_.contains(ipv4_address)) return false;
  check_gateway_capacity();
  bound_addresses_.emplace(ipv4_address, holder);
  count_address(ipv4_address, 1);
  return true;
}

// After failures, one gateway can hold every shard.
void AddressAllocator::check_gateway_capacity() {
  if (!smallest_gateway_ || total_bound_count_ < smallest_gateway_->max_subscribers()) return;
  load_all_bindings();
  if (total_bound_count_ < smallest_gateway_->max_subscribers()) return;
  throw std::runtime_error(fmt::format(
      "{} has room for {} subscribers, and as many addresses are bound: raise max_subscribers in gateway.toml",
      smallest_gateway_->name(), smallest_gateway_->max_subscribers()));
}

Transaction::Condition AddressAllocator::make_pool_condition() const {
  return {std::string(pool_removal_key), pool_removal_revision_};
}

void AddressAllocator::count_address(uint32_t ipv4_address, uint32_t count) {
  auto block = std::ranges::upper_bound(
      blocks_, ipv4_address, {}, [](const Block& candidate) { return candidate.layout.ipv4_prefix.address.to_ipv4(); });
  if (block == blocks_.begin() || !(--block)->layout.contains(ipv4_address)) return;
  block->bound_count += count;
  total_bound_count_ += count;
  shard_bound_counts_[block->layout.shard_id] += count;
}

void AddressAllocator::load_addresses(const std::vector<std::string>& text_prefixes) {
  for (const KeyValue& entry : client_.read_prefixes(address_prefix, text_prefixes)) {
    const auto address = IpAddress::parse(std::string_view(entry.key).substr(address_prefix.size()));
    if (!address) throw std::runtime_error(fmt::format("ledger key {} does not end in an address", entry.key));
    bound_addresses_.try_emplace(address->to_ipv4(), describe_holder(entry));
  }
}

void AddressAllocator::load_routes(const std::vector<std::string>& text_prefixes) {
  for (const KeyValue& entry : client_.read_prefixes(route_prefix, text_prefixes)) {
    const auto prefix = IpPrefix::parse(std::string_view(entry.key).substr(route_prefix.size()));
    if (!prefix) throw std::runtime_error(fmt::format("ledger key {} does not end in a prefix", entry.key));
    validate_routed_prefix(*prefix);
    routes_.emplace(*prefix, Route{*prefix, BundleId{parse_key_id(entry.value).value_or(0)}, describe_holder(entry)});
  }
}

// An empty value has a revision, by which a later restore ranks it.
bool release_withheld_addresses(LedgerClient& client) {
  const KeyValue entry = client.read_keys({std::string(withheld_addresses_key)}).front();
  if (entry.value.empty()) return false;
  Transaction transaction = make_replacement(entry, "");
  transaction.writes.push_back(make_audit_write(pool_subject, "confirm restore", {}, client.create_stamp()));
  commit_audited_transactions(client, {transaction});
  return true;
}

}  // namespace stackbond
