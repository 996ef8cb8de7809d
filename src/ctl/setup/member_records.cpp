#include "ctl/setup/member_records.h"

#include "ctl/setup/lineage.h"
#include "ledger/keys.h"
#include "supervisor/member_client.h"
#include "supervisor/member_snapshot.h"

namespace stackbond {
namespace {

bool is_restored_from_older_state(const ledger::LineageRecord& lineage, const Backup& backup) {
  const auto source = lineage.source_revisions().find(read_lineage(backup.contents).generation());
  return source != lineage.source_revisions().end() && source->second < backup.revision;
}

}  // namespace

void append_member_records(const supervisor::MemberSnapshot& snapshot, const Backup& backup,
                           std::vector<management::CachedRecord>& records) {
  const ledger::LineageRecord lineage = parse_lineage(snapshot.lineage().value());
  const Revision superseded_revision =
      is_restored_from_older_state(lineage, backup) ? snapshot.lineage().revision() : 0;
  for (const supervisor::MemberSnapshot::Entry& entry : snapshot.bundles()) {
    if (entry.revision() <= superseded_revision && backup.contents.contains(entry.key())) continue;
    const std::optional<uint32_t> bundle_id = parse_key_id(entry.key());
    if (!bundle_id || !ledger::BundleRecord().ParseFromString(entry.value())) continue;
    management::CachedRecord& cached = records.emplace_back();
    cached.set_bundle_id(*bundle_id);
    cached.set_record(entry.value());
    cached.set_revision(entry.revision());
    cached.set_generation(lineage.generation());
  }
}

std::vector<management::CachedRecord> read_member_records(const EtcdOptions& options, const Backup& backup,
                                                          Duration probe_timeout, Duration read_timeout) {
  std::vector<management::CachedRecord> records;
  for (const std::string& endpoint : options.endpoints) {
    if (const auto snapshot = supervisor::read_member_snapshot(options, endpoint, probe_timeout, read_timeout))
      append_member_records(*snapshot, backup, records);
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
    append_member_records(statuses.at(endpoint).saved_snapshot(), backup, records);
  }
  return records;
}

}  // namespace stackbond
