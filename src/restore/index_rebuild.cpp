#include "restore/index_rebuild.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>

#include "ledger/shard_layout.h"
#include "ledger/stamp.h"
#include "provisioning/coa_override.h"
#include "provisioning/prefix_range.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/record_editor.h"

namespace stackbond {
namespace {

class BindingIndex {
 public:
  explicit BindingIndex(const std::vector<ledger::PoolRecord>& pools) : pools_(pools) {}

  // Gives `binding` to the subscriber `id`, or describes who has it or a part of it.
  std::optional<std::string> claim_binding(const std::string& binding, BundleId id) {
    const bool is_prefix = is_routed_prefix(binding);
    const std::optional<IpPrefix> prefix = is_prefix ? IpPrefix::parse(binding) : std::nullopt;
    if (auto holder = prefix ? find_overlap_holder(*prefix, id) : std::nullopt) return holder;
    const BundleId holder_id = (is_prefix ? routes_ : addresses_).try_emplace(binding, id).first->second;
    return holder_id == id ? std::nullopt : std::optional(describe_holder(holder_id));
  }

  void write_keys(const EntryVisitor& write_entry) const {
    for (const Holders* holders : {&addresses_, &routes_}) {
      for (const auto& [binding, id] : *holders)
        write_entry({make_binding_key(binding), std::to_string(to_underlying(id))});
    }
  }

 private:
  using Holders = absl::btree_map<std::string, BundleId>;

  static std::string describe_holder(BundleId id) {
    return fmt::format("the subscriber with id {}", to_underlying(id));
  }

  [[nodiscard]] std::optional<std::string> find_overlap_holder(const IpPrefix& prefix, BundleId id) const {
    const auto has_overlap = [range = PrefixRange(prefix)](const std::string& text) {
      const std::optional<IpPrefix> other = IpPrefix::parse(text);
      return other && range.overlaps(PrefixRange(*other));
    };
    for (const ledger::PoolRecord& pool : pools_) {
      if (has_overlap(pool.ipv4_prefix()) || has_overlap(pool.ipv6_prefix())) return "the pool " + pool.ipv4_prefix();
    }
    for (const std::string& text : list_overlap_text_prefixes(prefix)) {
      for (auto route = routes_.lower_bound(text); route != routes_.end() && route->first.starts_with(text); ++route) {
        if (route->second != id && has_overlap(route->first)) return describe_holder(route->second);
      }
    }
    return std::nullopt;
  }

  const std::vector<ledger::PoolRecord>& pools_;
  Holders addresses_;
  Holders routes_;
};

// Returns whether the operator has added `later` only because a restore had lost `original`, and nothing has used it
// since. The site still has the identifier of `original`.
bool is_unused_duplicate(const ledger::BundleRecord& later, const MergedBundle& original) {
  const ledger::Stamp& creation = *find_stamp(later, Setting::name);
  const auto is_unchanged = [&](Setting setting) {
    return get_rank(*find_stamp(later, setting)) == get_rank(creation);
  };
  const ledger::BundleRecord& record = original.record;
  return original.generation < creation.generation() && !record.is_removed() &&
         record.ipv4_address() == later.ipv4_address() &&
         (later.public_key().empty() || later.public_key() == record.public_key()) && !later.has_session() &&
         !is_disabled(later) && !later.is_restricted() && std::ranges::all_of(all_settings, is_unchanged);
}

// The new name keeps a later restore from taking the duplicate for the name's next subscriber.
void remove_unused_duplicates(std::span<MergedBundle> bundles, std::vector<std::string>& warnings) {
  absl::flat_hash_map<std::string, MergedBundle*> readded_bundles;
  for (MergedBundle& bundle : bundles) {
    if (bundle.record.is_readded()) readded_bundles[bundle.record.name()] = &bundle;
  }
  for (const MergedBundle& original : bundles) {
    const auto later = readded_bundles.find(original.record.name());
    if (later == readded_bundles.end() || !is_unused_duplicate(later->second->record, original)) continue;
    ledger::BundleRecord& record = later->second->record;
    record.set_name(fmt::format("duplicate-{}", to_underlying(later->second->id)));
    mark_removed(record);
    for (const Setting setting : {Setting::name, Setting::removal}) stamp_completion(record, setting, setting);
    warnings.push_back(
        fmt::format("subscriber {} has its former id and settings again, and its replacement is removed as {}",
                    original.record.name(), record.name()));
  }
}

// A name is reused only after a removal, and always with a higher identifier.
void rebuild_names(std::span<MergedBundle> bundles, const EntryVisitor& write_entry,
                   std::vector<std::string>& warnings) {
  absl::flat_hash_map<std::string_view, BundleId> highest_ids;
  for (const MergedBundle& bundle : bundles) {
    BundleId& highest_id = highest_ids[bundle.record.name()];
    highest_id = std::max(highest_id, bundle.id);
  }
  for (MergedBundle& bundle : bundles) {
    ledger::BundleRecord& record = bundle.record;
    if (bundle.id == highest_ids.at(record.name())) {
      write_entry({make_name_key(record.name()), std::to_string(to_underlying(bundle.id))});
    } else if (mark_removed(record)) {
      stamp_completion(record, Setting::removal, Setting::removal);
      warnings.push_back(fmt::format("the subscriber with id {} is removed, because a later one has its name {}",
                                     to_underlying(bundle.id), record.name()));
    }
  }
}

// Returns the latest claims first. The epochs of different records do not compare.
std::vector<MergedBundle*> sort_by_claim(std::span<MergedBundle> bundles, Setting setting) {
  const auto get_order = [](const ledger::Stamp& stamp) {
    return std::tuple(!stamp.has_legacy_epoch(), stamp.generation(), stamp.revision());
  };
  std::vector<std::pair<decltype(get_order({})), size_t>> claims;
  for (const MergedBundle& bundle : bundles) {
    auto order = get_order(*find_stamp(bundle.record, setting));
    if (setting == Setting::routed_prefixes && bundle.coa_stamp.revision() != 0)
      order = std::max(order, get_order(bundle.coa_stamp));
    claims.emplace_back(order, claims.size());
  }
  std::ranges::sort(claims, std::greater());
  std::vector<MergedBundle*> sorted_bundles;
  for (const auto& [order, index] : claims) sorted_bundles.push_back(&bundles[index]);
  return sorted_bundles;
}

bool try_keep_binding(const MergedBundle& bundle, const std::string& binding, BindingIndex& index,
                      std::vector<std::string>& warnings) {
  const std::optional<std::string> holder = index.claim_binding(binding, bundle.id);
  if (holder) {
    warnings.push_back(
        fmt::format("subscriber {} has lost {}, which now belongs to {}", bundle.record.name(), binding, *holder));
  }
  return !holder;
}

// Returns whether it has erased any.
bool erase_bindings(google::protobuf::RepeatedPtrField<std::string>& bindings, const auto& is_lost) {
  const int count = bindings.size();
  bindings.erase(std::remove_if(bindings.begin(), bindings.end(), is_lost), bindings.end());
  return bindings.size() < count;
}

void claim_address(MergedBundle& bundle, BindingIndex& index, std::vector<std::string>& warnings) {
  ledger::BundleRecord& record = bundle.record;
  if (record.ipv4_address() == 0 ||
      try_keep_binding(bundle, IpAddress::from_ipv4(record.ipv4_address()).to_string(), index, warnings))
    return;
  record.clear_ipv4_address();
  record.clear_ipv6_prefix();
  record.clear_ipv6_prefix_length();
  end_sessions(record);
  stamp_completion(record, Setting::address, Setting::address);
}

// An owner's claim has only the first /64, and a pool that has replaced the subscriber's may divide its prefix anew.
void derive_prefix_length(const std::vector<PoolBlock>& blocks, ledger::BundleRecord& record) {
  if (record.ipv6_prefix() == 0) return;
  const auto block = std::ranges::find_if(blocks, [&](const PoolBlock& candidate) {
    return candidate.ipv6_prefix && PrefixRange(*candidate.ipv6_prefix).contains(record.ipv6_prefix());
  });
  if (block == blocks.end()) return;
  const bool is_own =
      block->get_addresses(record.ipv4_address() - block->ipv4_prefix.address.to_ipv4()) == get_addresses(record);
  record.set_ipv6_prefix_length(is_own && block->ipv6_length != 64 ? block->ipv6_length : 0);
}

void claim_prefixes(MergedBundle& bundle, BindingIndex& index, std::vector<std::string>& warnings) {
  ledger::BundleRecord& record = bundle.record;
  const auto is_lost = [&](const std::string& prefix) { return !try_keep_binding(bundle, prefix, index, warnings); };
  bool has_lost_prefix = erase_bindings(*record.mutable_routed_prefixes(), is_lost);
  if (!record.radius_state().coa().settings().routed_prefixes().empty()) {
    radius::CoaOverride& coa = *record.mutable_radius_state()->mutable_coa();
    // A CoA ends only while the record has exactly its prefixes. Those of its base return then.
    if (has_lost_prefix && !record.routed_prefixes().empty())
      *coa.mutable_settings()->mutable_routed_prefixes() = record.routed_prefixes();
    has_lost_prefix = erase_bindings(*coa.mutable_base()->mutable_routed_prefixes(), is_lost);
    if (record.routed_prefixes().empty()) {
      *record.mutable_routed_prefixes() = coa.base().routed_prefixes();
      end_overrides({.routed_prefixes = std::vector<IpPrefix>()}, *record.mutable_radius_state());
    }
  }
  if (has_lost_prefix) stamp_completion(record, Setting::routed_prefixes, Setting::routed_prefixes);
}

}  // namespace

void rebuild_indexes(std::span<MergedBundle> bundles, const std::vector<ledger::PoolRecord>& pools,
                     const EntryVisitor& write_entry, std::vector<std::string>& warnings) {
  remove_unused_duplicates(bundles, warnings);
  rebuild_names(bundles, write_entry, warnings);
  BindingIndex index(pools);
  for (MergedBundle* bundle : sort_by_claim(bundles, Setting::routed_prefixes))
    claim_prefixes(*bundle, index, warnings);
  const std::vector<MergedBundle*> sorted_bundles = sort_by_claim(bundles, Setting::address);
  std::vector<PoolBlock> blocks;
  for (const ledger::PoolRecord& pool : pools) std::ranges::move(list_pool_blocks(pool), std::back_inserter(blocks));
  for (MergedBundle* bundle : sorted_bundles) {
    claim_address(*bundle, index, warnings);
    derive_prefix_length(blocks, bundle->record);
  }
  // The quarantine of a binding that another subscriber uses has ended.
  for (MergedBundle* bundle : sorted_bundles) {
    erase_bindings(*bundle->record.mutable_quarantined_bindings(),
                   [&](const std::string& binding) { return index.claim_binding(binding, bundle->id).has_value(); });
  }
  index.write_keys(write_entry);
}

}  // namespace stackbond
