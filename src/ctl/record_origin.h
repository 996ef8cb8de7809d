#pragma once

// Orders the copies of a bundle record across any number of restores. See ledger.RecordOrigin.

#include <utility>

#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

// The operator's fields of a record. The bindings have their own version, because a gateway knows only them.
enum class FieldGroup { settings, bindings };

// An epoch and a revision. Each restore raises every epoch, so the revisions of one epoch are those of one cluster.
using RecordVersion = std::pair<uint32_t, Revision>;

bool has_equal_fields(const ledger::BundleRecord& left, const ledger::BundleRecord& right, FieldGroup group);

// Returns the origin of `group` if it is unchanged since a restore, and otherwise the record's epoch and `revision`.
RecordVersion get_field_version(const ledger::BundleRecord& record, FieldGroup group, Revision revision);

// Records that the present values of `group` are those of `version`.
void set_origin(ledger::BundleRecord& record, FieldGroup group, RecordVersion version);

// Call it after an edit, so that a later return to the restored values counts as a change too.
void clear_outdated_origins(ledger::BundleRecord& record);

}  // namespace stackbond
