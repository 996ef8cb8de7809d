#include "supervisor/member_snapshot.h"

#include "ledger/etcd/stale_store.h"
#include "ledger/keys.h"

namespace stackbond::supervisor {
namespace {

using SnapshotEntries = google::protobuf::RepeatedPtrField<MemberSnapshot::Entry>;

// Throws std::runtime_error if no member of `options` answers.
SnapshotEntries read_stale_prefix(const EtcdOptions& options, std::string_view prefix, Duration timeout) {
  SnapshotEntries entries;
  StaleStore store(options, timeout);
  store.start_watch(std::string(prefix), [&entries](WatchUpdate update) {
    for (KeyValue& stored : update.entries) {
      MemberSnapshot::Entry& entry = *entries.Add();
      entry.set_key(std::move(stored.key));
      entry.set_value(std::move(stored.value));
      entry.set_revision(stored.revision);
    }
  });
  store.run_callbacks();
  return entries;
}

}  // namespace

std::optional<MemberSnapshot> read_member_snapshot(EtcdOptions options, const std::string& endpoint,
                                                   Duration probe_timeout, Duration read_timeout) {
  options.endpoints = {endpoint};
  try {
    MemberSnapshot snapshot;
    const SnapshotEntries lineage = read_stale_prefix(options, lineage_key, probe_timeout);
    if (!lineage.empty()) *snapshot.mutable_lineage() = lineage[0];
    *snapshot.mutable_bundles() = read_stale_prefix(options, bundle_prefix, read_timeout);
    *snapshot.mutable_accounts() = read_stale_prefix(options, account_chunk_prefix, read_timeout);
    return snapshot;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace stackbond::supervisor
