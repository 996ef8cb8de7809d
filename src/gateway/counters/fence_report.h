#pragma once

// The answers to management queries about the bundles of one shard.

#include "gateway/forwarding/epoch_fence.h"
#include "ledger/records.pb.h"
#include "wire/management.pb.h"

namespace stackbond {

ledger::Account export_account(const FencedBundle& bundle);
void export_fence_records(const EpochFence& fence, const management::RecordRequest& request,
                          management::RecordPage& page);
// Adds nothing for an unknown bundle.
void add_bundle_counters(const EpochFence& fence, const AccountReader& reader, BundleId bundle_id, TimePoint now,
                         management::Response& response);
void scan_fence_bundles(EpochFence& fence, const AccountReader& reader, const management::ScanRequest& request,
                        TimePoint now, management::BundleScan& scan);

}  // namespace stackbond
