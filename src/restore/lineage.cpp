#include "restore/lineage.h"

#include <algorithm>

#include "ledger/keys.h"
#include "provisioning/ledger_client.h"

namespace stackbond {
namespace {

using GenerationRevisions = std::map<uint64_t, Revision>;

// Raises `revisions` to the state of a ledger with `lineage` at its own `revision`.
void merge_source_revisions(const ledger::LineageRecord& lineage, Revision revision, GenerationRevisions& revisions) {
  revisions[lineage.generation()] = std::max(revisions[lineage.generation()], revision);
  for (const auto& [generation, source_revision] : lineage.source_revisions())
    revisions[generation] = std::max(revisions[generation], source_revision);
}

GenerationRevisions collect_read_revisions(const GroupKnowledge& knowledge) {
  GenerationRevisions revisions;
  for (const management::CachedSettings& settings : knowledge.settings)
    merge_source_revisions(parse_lineage(settings.lineage()), settings.group_revision(), revisions);
  return revisions;
}

}  // namespace

ledger::LineageRecord parse_lineage(const std::string& value) {
  return parse_ledger_record<ledger::LineageRecord>({std::string(lineage_key), value});
}

ledger::LineageRecord read_lineage(const LedgerContents& contents) {
  const auto entry = contents.find(std::string(lineage_key));
  return entry == contents.end() ? ledger::LineageRecord() : parse_lineage(entry->second);
}

uint64_t find_generation(const management::CachedSettings& settings, const GroupKnowledge& knowledge,
                         uint64_t backup_generation) {
  if (settings.has_lineage()) return parse_lineage(settings.lineage()).generation();
  uint64_t generation = backup_generation;
  for (const management::CachedSettings& other : knowledge.settings)
    generation = std::max(generation, parse_lineage(other.lineage()).generation());
  return generation;
}

void add_newer_processes(const GroupKnowledge& knowledge, Revision backup_revision, LedgerContents& contents) {
  const uint64_t backup_generation = read_lineage(contents).generation();
  LedgerVersion latest_version{backup_generation, backup_revision};
  const management::CachedSettings* latest_settings = nullptr;
  for (const management::CachedSettings& settings : knowledge.settings) {
    const LedgerVersion version{find_generation(settings, knowledge, backup_generation), settings.group_revision()};
    if (version <= latest_version) continue;
    latest_version = version;
    latest_settings = &settings;
  }
  if (latest_settings == nullptr) return;
  for (const auto& [key, value] : latest_settings->process_records()) contents.try_emplace(key, value);
}

Revision find_read_revision(const GroupKnowledge& knowledge, uint64_t generation) {
  return collect_read_revisions(knowledge)[generation];
}

ledger::LineageRecord derive_lineage(const Backup& backup, const GroupKnowledge& knowledge, uint64_t generation) {
  GenerationRevisions revisions = collect_read_revisions(knowledge);
  merge_source_revisions(read_lineage(backup.contents), backup.revision, revisions);
  ledger::LineageRecord lineage;
  lineage.set_generation(generation);
  lineage.mutable_source_revisions()->insert(revisions.begin(), revisions.end());
  return lineage;
}

}  // namespace stackbond
