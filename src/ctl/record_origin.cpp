#include "ctl/record_origin.h"

#include <boost/endian/conversion.hpp>

#include "crypto/primitives.h"

namespace stackbond {
namespace {

// Stored digests depend on these bytes.
std::string serialize_fields(const ledger::BundleRecord& record, FieldGroup group) {
  ledger::BundleRecord fields;
  if (group == FieldGroup::bindings) {
    fields.set_ipv4_address(record.ipv4_address());
    fields.set_ipv6_prefix(record.ipv6_prefix());
    *fields.mutable_routed_prefixes() = record.routed_prefixes();
  } else {
    fields.set_name(record.name());
    fields.set_public_key(record.public_key());
    fields.set_next_public_key(record.next_public_key());
    fields.set_is_removed(record.is_removed());
    fields.set_is_suspended(record.is_suspended());
    fields.set_down_rate_kbps(record.down_rate_kbps());
    fields.set_up_rate_kbps(record.up_rate_kbps());
    if (record.has_enrolment()) *fields.mutable_enrolment() = record.enrolment();
  }
  return fields.SerializeAsString();
}

uint64_t compute_digest(const ledger::BundleRecord& record, FieldGroup group) {
  return boost::endian::load_big_u64(compute_sha256({view_bytes(serialize_fields(record, group))}).data());
}

const ledger::RecordOrigin& get_origin(const ledger::BundleRecord& record, FieldGroup group) {
  return group == FieldGroup::bindings ? record.bindings_origin() : record.settings_origin();
}

bool has_valid_origin(const ledger::BundleRecord& record, FieldGroup group) {
  const uint64_t digest = get_origin(record, group).digest();
  return digest != 0 && digest == compute_digest(record, group);
}

}  // namespace

bool has_equal_fields(const ledger::BundleRecord& left, const ledger::BundleRecord& right, FieldGroup group) {
  return serialize_fields(left, group) == serialize_fields(right, group);
}

RecordVersion get_field_version(const ledger::BundleRecord& record, FieldGroup group, Revision revision) {
  if (!has_valid_origin(record, group)) return {record.epoch(), revision};
  const ledger::RecordOrigin& origin = get_origin(record, group);
  return {origin.epoch(), origin.revision()};
}

void set_origin(ledger::BundleRecord& record, FieldGroup group, RecordVersion version) {
  ledger::RecordOrigin& origin =
      group == FieldGroup::bindings ? *record.mutable_bindings_origin() : *record.mutable_settings_origin();
  origin.set_epoch(version.first);
  origin.set_revision(version.second);
  origin.set_digest(compute_digest(record, group));
}

void clear_outdated_origins(ledger::BundleRecord& record) {
  if (!has_valid_origin(record, FieldGroup::settings)) record.clear_settings_origin();
  if (!has_valid_origin(record, FieldGroup::bindings)) record.clear_bindings_origin();
}

}  // namespace stackbond
