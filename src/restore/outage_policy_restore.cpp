#include "restore/outage_policy_restore.h"

#include "ledger/keys.h"
#include "restore/lineage.h"

namespace stackbond {
namespace {

std::optional<LedgerVersion> parse_origin(const std::string& value) {
  ledger::OutagePolicyRecord policy;
  if (!policy.ParseFromString(value) || !policy.has_origin()) return std::nullopt;
  return LedgerVersion{policy.origin().generation(), policy.origin().revision()};
}

}  // namespace

void restore_outage_policy(const GroupKnowledge& knowledge, Revision backup_revision, Revision min_revision,
                           LedgerContents& contents) {
  const std::string key(outage_policy_key);
  const uint64_t backup_generation = read_lineage(contents).generation();
  const std::optional<LedgerVersion> backup_origin =
      contents.contains(key) ? parse_origin(contents[key]) : std::nullopt;
  const LedgerVersion backup_version = backup_origin.value_or(LedgerVersion{backup_generation, backup_revision});
  LedgerVersion latest_version = backup_origin.value_or(LedgerVersion{backup_generation, min_revision});
  for (const management::CachedSettings& settings : knowledge.settings) {
    const auto entry = settings.entries().find(key);
    if (entry == settings.entries().end()) continue;
    const std::optional<LedgerVersion> origin = parse_origin(entry->second.value());
    const LedgerVersion version = origin.value_or(
        LedgerVersion{find_generation(settings, knowledge, backup_generation), entry->second.revision()});
    if (version <= latest_version || (origin && version <= backup_version)) continue;
    latest_version = version;
    contents[key] = entry->second.value();
  }
  ledger::OutagePolicyRecord policy;
  if (!contents.contains(key) || !policy.ParseFromString(contents[key])) return;
  // The clusters without a lineage share generation 0, so a copy can replace a backup with a higher revision.
  const bool is_replaced = !backup_origin && latest_version > LedgerVersion{backup_generation, min_revision};
  latest_version = std::max(latest_version, {backup_version.first, backup_version.second + (is_replaced ? 1 : 0)});
  policy.mutable_origin()->set_generation(latest_version.first);
  policy.mutable_origin()->set_revision(latest_version.second);
  contents[key] = policy.SerializeAsString();
}

}  // namespace stackbond
