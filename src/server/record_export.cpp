#include "server/record_export.h"

#include "ledger/record_page.h"

namespace stackbond {

void export_records(const Directory& directory, const PartitionCache& cache, const Ownership& ownership,
                    const management::RecordRequest& request, management::RecordPage& page) {
  directory.get_settings().export_settings(page);
  RecordPageWriter writer(request, page);
  const auto visit_record = [&](BundleId bundle_id, const ledger::BundleRecord& record, Revision revision) {
    if (writer.visit_bundle(bundle_id)) writer.add_record(bundle_id, record, revision);
  };
  ownership.visit_records(visit_record);
  cache.visit_records([&](BundleId bundle_id, const VersionedRecord& versioned) {
    visit_record(bundle_id, versioned.record, versioned.revision);
  });
  for (const auto& [server_id, member] : directory.get_members()) {
    if (member.is_active()) page.add_peer_addresses(member.control_address.to_string());
  }
  for (const auto& [shard_id, address] : directory.get_shard_addresses()) page.add_peer_addresses(address.to_string());
}

}  // namespace stackbond
