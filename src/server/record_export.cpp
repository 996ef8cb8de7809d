#include "server/record_export.h"

#include "ledger/record_page.h"

namespace stackbond {

void export_records(const Directory& directory, const PartitionCache& cache, const Ownership& ownership,
                    const management::RecordRequest& request, management::RecordPage& page) {
  if (!request.omits_settings()) directory.get_settings().export_settings(page);
  RecordPageWriter writer(request, page);
  writer.visit_page_ids([&](BundleId bundle_id) {
    const BundleLifecycle* const owned = ownership.find_bundle(bundle_id);
    if (owned != nullptr) writer.add_record(bundle_id, owned->get_record().record, owned->get_record().revision);
    const VersionedRecord* const cached = cache.find_record(bundle_id);
    if (cached != nullptr) writer.add_record(bundle_id, cached->record, cached->revision);
    return owned != nullptr || cached != nullptr;
  });
  if (writer.may_skip_ids()) {
    const auto visit_bundle = [&](BundleId bundle_id, const auto&... /*record*/) { writer.visit_bundle(bundle_id); };
    ownership.visit_records(visit_bundle);
    cache.visit_records(visit_bundle);
  }
  for (const auto& [server_id, member] : directory.get_members()) {
    if (member.is_active()) page.add_peer_addresses(member.control_address.to_string());
  }
  for (const auto& [shard_id, address] : directory.get_shard_addresses()) page.add_peer_addresses(address.to_string());
}

}  // namespace stackbond
