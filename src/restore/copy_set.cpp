#include "restore/copy_set.h"

#include <algorithm>

#include "ledger/keys.h"
#include "provisioning/ledger_client.h"
#include "restore/key_rules.h"
#include "restore/ledger_identity.h"

namespace stackbond {
namespace {

void add_bundle_copy(BundleCopy copy, std::vector<BundleCopy>& copies) {
  const auto equal_copy = std::ranges::find_if(copies, [&](const BundleCopy& other) {
    return (other.kind == BundleCopy::Kind::fence) == (copy.kind == BundleCopy::Kind::fence) &&
           other.generation == copy.generation && other.record == copy.record;
  });
  if (equal_copy == copies.end()) return copies.push_back(std::move(copy));
  equal_copy->kind = std::max(equal_copy->kind, copy.kind);
  equal_copy->revision = std::max(equal_copy->revision, copy.revision);
}

}  // namespace

std::string_view GroupCopy::get_value(std::string_view key) const {
  const auto entry = entries.find(std::string(key));
  return entry == entries.end() ? std::string_view() : entry->second.value;
}

ledger::LineageRecord GroupCopy::parse_lineage() const {
  const auto entry = entries.find(std::string(lineage_key));
  return entry == entries.end() ? ledger::LineageRecord() : parse_ledger_record<ledger::LineageRecord>(entry->second);
}

GroupCopy make_group_copy(const management::CachedSettings& settings) {
  GroupCopy copy{.revision = settings.group_revision(), .source = GroupCopy::Source::process};
  for (const auto& [key, entry] : settings.entries()) copy.entries[key] = {key, entry.value(), entry.revision()};
  copy.generation = copy.parse_lineage().generation();
  return copy;
}

void CopySet::add_ledger_entry(KeyValue entry, GroupCopy& source) {
  if (find_key_rule(entry.key) != KeyRule::merge) return;
  if (!entry.key.starts_with(group_prefix) && is_foreign_copy(groups.front(), source)) return;
  if (entry.key.starts_with(bundle_prefix)) {
    const std::optional<uint32_t> id = parse_key_id(entry.key);
    if (!id) throw std::runtime_error("ledger key " + entry.key + " ends with no identifier");
    add_bundle_copy({BundleCopy::Kind::ledger, source.generation, entry.revision, std::move(entry.value)},
                    bundles[BundleId{*id}]);
  } else if (entry.key.starts_with(account_chunk_prefix)) {
    accounts.add_chunk(entry);
  } else {
    if (entry.key == lineage_key) source.generation = parse_ledger_record<ledger::LineageRecord>(entry).generation();
    source.entries[entry.key] = entry;
  }
}

void CopySet::add_cached_record(const management::CachedRecord& cached, uint64_t generation) {
  accounts.add_cached_account(cached);
  const BundleId id{cached.bundle_id()};
  std::vector<BundleCopy>& copies = bundles[id];
  if (cached.revision() != 0)
    return add_bundle_copy({BundleCopy::Kind::cache, generation, cached.revision(), cached.record()}, copies);
  auto fenced = parse_ledger_record<ledger::BundleRecord>({make_bundle_key(id), cached.record()});
  fenced.set_gateway_id(cached.shard_id());
  add_bundle_copy({BundleCopy::Kind::fence, generation, cached.notice_revision(), fenced.SerializeAsString()}, copies);
  if (!cached.notice().empty())
    add_bundle_copy({BundleCopy::Kind::cache, generation, cached.notice_revision(), cached.notice()}, copies);
}

}  // namespace stackbond
