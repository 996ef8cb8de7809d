#pragma once

// Orders the copies of a bundle record across any number of restores. See ledger.RecordOrigin.

#include <array>
#include <utility>

#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

// The operator's fields of a record that change independently. The stored origins have this order. The rates and the
// routed prefixes count with the values that they have after a CoA, so its start and its end are no changes.
enum class FieldGroup {
  address,
  routed_prefixes,
  identity,
  public_key,
  next_public_key,
  enrolment,
  suspension,
  down_rate,
  up_rate
};

// A gateway knows only these.
inline constexpr std::array binding_groups{FieldGroup::address, FieldGroup::routed_prefixes};
inline constexpr std::array setting_groups{FieldGroup::identity,  FieldGroup::public_key, FieldGroup::next_public_key,
                                           FieldGroup::enrolment, FieldGroup::suspension, FieldGroup::down_rate,
                                           FieldGroup::up_rate};
inline constexpr size_t field_group_count = binding_groups.size() + setting_groups.size();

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
