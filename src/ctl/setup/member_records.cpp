#include "ctl/setup/member_records.h"

#include "ctl/ledger_client.h"
#include "ctl/setup/lineage.h"
#include "ledger/etcd/stale_store.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// Returns nothing if no member of `options` answers.
std::optional<std::vector<KeyValue>> read_stale_prefix(const EtcdOptions& options, std::string_view prefix,
                                                       Duration timeout) {
  try {
    StaleStore store(options, timeout);
    LedgerClient client(store, [&store](const std::function<bool()>& /*is_done*/) { store.run_callbacks(); });
    return client.read_prefix(std::string(prefix));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// Returns the revision of `lineage_entry` if its cluster was restored from a state before `backup`, or else 0.
Revision find_superseded_revision(const KeyValue& lineage_entry, const Backup& backup) {
  const ledger::LineageRecord lineage = parse_lineage(lineage_entry.value);
  const auto source = lineage.source_revisions().find(read_lineage(backup.contents).generation());
  return source != lineage.source_revisions().end() && source->second < backup.revision ? lineage_entry.revision : 0;
}

}  // namespace

std::vector<management::CachedRecord> read_member_records(const EtcdOptions& options, const Backup& backup,
                                                          Duration probe_timeout, Duration read_timeout) {
  std::vector<management::CachedRecord> records;
  EtcdOptions member_options = options;
  for (const std::string& endpoint : options.endpoints) {
    member_options.endpoints = {endpoint};
    const auto lineage = read_stale_prefix(member_options, lineage_key, probe_timeout);
    if (!lineage) continue;
    const uint64_t generation = lineage->empty() ? 0 : parse_lineage(lineage->front().value).generation();
    const Revision superseded_revision = lineage->empty() ? 0 : find_superseded_revision(lineage->front(), backup);
    for (KeyValue& entry :
         read_stale_prefix(member_options, bundle_prefix, read_timeout).value_or(std::vector<KeyValue>())) {
      if (entry.revision <= superseded_revision && backup.contents.contains(entry.key)) continue;
      const std::optional<uint32_t> bundle_id = parse_key_id(entry.key);
      if (!bundle_id || !ledger::BundleRecord().ParseFromString(entry.value)) continue;
      management::CachedRecord& cached = records.emplace_back();
      cached.set_bundle_id(*bundle_id);
      cached.set_record(std::move(entry.value));
      cached.set_revision(entry.revision);
      cached.set_generation(generation);
    }
  }
  return records;
}

}  // namespace stackbond
