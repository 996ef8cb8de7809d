#pragma once

// What a CoA request has set for one session, and the values that return at its end.

#include "provisioning/subscriber_change.h"

namespace stackbond {

// Returns the change that ends `coa`. It omits each setting of `record` that no longer has the CoA's value.
SubscriberChange make_coa_reversal(const ledger::BundleRecord& record, const radius::CoaOverride& coa);

// Returns `record` with the settings that it has after its CoA.
ledger::BundleRecord revert_coa_settings(ledger::BundleRecord record);

// Removes from `change` each setting that equals the value that returns after the CoA of `record`.
void omit_base_settings(const ledger::BundleRecord& record, SubscriberChange& change);

// Removes from `change` each setting that equals the value that the CoA of `record` has set.
void omit_coa_settings(const ledger::BundleRecord& record, SubscriberChange& change);

// Removes from `state` the override of each setting that `change` has.
void end_overrides(const SubscriberChange& change, radius::SubscriberState& state);

}  // namespace stackbond
