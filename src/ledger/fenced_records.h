#pragma once

#include <map>

#include "ledger/record_page.h"

namespace stackbond {

// The latest record of each subscriber whose fence stackbondctl has sent to this process. While the hosts lack the
// ledger, these are the only copies from which a restore can learn of a confirmed suspension, removal or revocation.
class FencedRecords {
 public:
  // Stores the fences of `request`, and adds the records that it asks for to `response`.
  void handle_request(const management::Request& request, management::Response& response) {
    for (const management::Fence& fence : request.fences()) store_record(fence);
    if (!request.has_record_request()) return;
    RecordPageWriter writer(request.record_request(), *response.mutable_record_page());
    for (const auto& [bundle_id, cached] : records_) {
      if (writer.visit_bundle(bundle_id)) *response.mutable_record_page()->add_records() = cached;
    }
  }

 private:
  void store_record(const management::Fence& fence) {
    if (fence.revision() <= 0) return;
    management::CachedRecord& cached = records_[BundleId{fence.bundle_id()}];
    // The epoch goes first, because a restore starts the revisions again.
    ledger::BundleRecord stored;
    if (stored.ParseFromString(cached.record()) &&
        std::pair(fence.epoch(), fence.revision()) < std::pair(stored.epoch(), cached.revision())) {
      return;
    }
    cached.set_bundle_id(fence.bundle_id());
    cached.set_record(fence.record());
    cached.set_revision(fence.revision());
  }

  std::map<BundleId, management::CachedRecord> records_;
};

}  // namespace stackbond
