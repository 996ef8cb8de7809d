#pragma once

#include "base/ids.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"
#include "wire/management.pb.h"

namespace stackbond {

// Answers a RecordRequest, with which a restore of the ledger reads what a running process knows about each bundle.
class RecordPageWriter {
 public:
  RecordPageWriter(const management::RecordRequest& request, management::RecordPage& page)
      : first_id_(request.first_bundle_id()), page_(page) {}

  // Calls `add_bundle` for each identifier of this page. It returns whether it knows the bundle.
  template <typename Function>
  void visit_page_ids(Function add_bundle) {
    bool has_bundle = false;
    for (uint64_t id = first_id_; id < get_end_id() && id <= UINT32_MAX; ++id)
      has_bundle |= add_bundle(BundleId{static_cast<uint32_t>(id)});
    if (has_bundle && may_skip_ids()) page_.set_next_bundle_id(static_cast<uint32_t>(get_end_id()));
  }

  // Returns whether the caller of visit_page_ids() must also call visit_bundle(), which finds the end of a gap.
  [[nodiscard]] bool may_skip_ids() const {
    return get_end_id() <= UINT32_MAX && page_.next_bundle_id() != get_end_id();
  }

  // Call this for every known bundle, in any order. Returns true if its record belongs on this page.
  bool visit_bundle(BundleId bundle_id) {
    const uint32_t id = to_underlying(bundle_id);
    if (id < first_id_) return false;
    if (id - first_id_ < ids_per_page) return true;
    if (page_.next_bundle_id() == 0 || id < page_.next_bundle_id()) page_.set_next_bundle_id(id);
    return false;
  }

  management::CachedRecord& add_record(BundleId bundle_id, const ledger::BundleRecord& record, Revision revision) {
    management::CachedRecord& entry = *page_.add_records();
    entry.set_bundle_id(to_underlying(bundle_id));
    entry.set_record(record.SerializeAsString());
    entry.set_revision(revision);
    return entry;
  }

 private:
  // Bounds the time for which a page occupies the process.
  static constexpr uint32_t ids_per_page = 250;

  [[nodiscard]] uint64_t get_end_id() const { return uint64_t{first_id_} + ids_per_page; }

  uint32_t first_id_;
  management::RecordPage& page_;
};

}  // namespace stackbond
