#include "restore/member_records.h"

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "provisioning/ledger_client.h"
#include "restore/lineage.h"
#include "supervisor/member_client.h"
#include "supervisor/member_snapshot.h"

namespace stackbond {

void append_member_records(const supervisor::MemberSnapshot& snapshot, std::vector<management::CachedRecord>& records) {
  const ledger::LineageRecord lineage = parse_lineage(snapshot.lineage().value());
  for (const supervisor::MemberSnapshot::Entry& entry : snapshot.bundles()) {
    const std::optional<uint32_t> bundle_id = parse_key_id(entry.key());
    if (!bundle_id || !ledger::BundleRecord().ParseFromString(entry.value())) continue;
    management::CachedRecord& cached = records.emplace_back();
    cached.set_bundle_id(*bundle_id);
    cached.set_record(entry.value());
    cached.set_revision(entry.revision());
    cached.set_generation(lineage.generation());
  }
}

void merge_member_accounts(const supervisor::MemberSnapshot& snapshot, LedgerContents& contents) {
  for (const supervisor::MemberSnapshot::Entry& entry : snapshot.accounts()) {
    ledger::AccountChunk member_chunk;
    if (!member_chunk.ParseFromString(entry.value())) continue;
    std::string& value = contents[entry.key()];
    auto chunk = parse_ledger_record<ledger::AccountChunk>({entry.key(), value});
    for (const ledger::Account& account : member_chunk.accounts()) merge_account(account, chunk);
    chunk.set_unattributed_count(std::max(chunk.unattributed_count(), member_chunk.unattributed_count()));
    value = chunk.SerializeAsString();
  }
}

std::vector<supervisor::MemberSnapshot> read_member_snapshots(const EtcdOptions& options, Duration probe_timeout,
                                                              Duration read_timeout) {
  std::vector<supervisor::MemberSnapshot> snapshots;
  for (const std::string& endpoint : options.endpoints) {
    if (auto snapshot = supervisor::read_member_snapshot(options, endpoint, probe_timeout, read_timeout))
      snapshots.push_back(std::move(*snapshot));
  }
  // A supervisor saves its snapshot before it stops etcd, so this order of the two reads misses no member.
  supervisor::Request request;
  request.set_includes_saved_snapshot(true);
  supervisor::MemberClient client(options);
  const auto statuses = client.call_supervisors(request, read_timeout);
  for (const std::string& endpoint : options.endpoints) {
    if (!statuses.contains(endpoint)) {
      throw std::runtime_error("every member of the ledger must run; " +
                               client.describe_failure(endpoint, supervisor::Port::supervisor));
    }
    snapshots.push_back(statuses.at(endpoint).saved_snapshot());
  }
  return snapshots;
}

}  // namespace stackbond
