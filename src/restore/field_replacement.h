#pragma once

// Copies fields between two copies of one bundle record. A replaced binding enters the quarantine.

#include "provisioning/record_origin.h"
#include "wire/management.pb.h"

namespace stackbond {

void replace_addresses(ledger::BundleRecord& record, const ledger::BundleRecord& source);

// Takes the routed_prefixes and the prefix_override of `cached`.
void replace_routed_prefixes(ledger::BundleRecord& record, const management::CachedRecord& cached);

// Gives `record` the values of `group` that `source` has after its CoA, and that part of its RADIUS answer. Like an
// operator's change, this fences the owner, ends the sessions or ends a CoA's override where the new values require it.
void replace_fields(ledger::BundleRecord& record, const ledger::BundleRecord& source, FieldGroup group);

}  // namespace stackbond
