#include "provisioning/record_origin.h"

#include <boost/endian/conversion.hpp>

#include "crypto/primitives.h"
#include "provisioning/coa_override.h"

namespace stackbond {
namespace {

// Stored digests depend on these bytes.
std::string serialize_fields(const ledger::BundleRecord& record, FieldGroup group) {
  ledger::BundleRecord fields;
  switch (group) {
    case FieldGroup::address:
      fields.set_ipv4_address(record.ipv4_address());
      fields.set_ipv6_prefix(record.ipv6_prefix());
      break;
    case FieldGroup::routed_prefixes:
      *fields.mutable_routed_prefixes() = revert_coa_settings(record).routed_prefixes();
      break;
    case FieldGroup::identity:
      fields.set_name(record.name());
      fields.set_is_removed(record.is_removed());
      break;
    case FieldGroup::next_public_key:
      fields.set_next_public_key(record.next_public_key());
      // A new public_key ends every earlier rotation.
      [[fallthrough]];
    case FieldGroup::public_key:
      fields.set_public_key(record.public_key());
      break;
    case FieldGroup::enrolment:
      *fields.mutable_enrolment() = record.enrolment();
      break;
    case FieldGroup::suspension:
      fields.set_is_suspended(record.is_suspended());
      break;
    case FieldGroup::down_rate:
      fields.set_down_rate_kbps(revert_coa_settings(record).down_rate_kbps());
      break;
    case FieldGroup::up_rate:
      fields.set_up_rate_kbps(revert_coa_settings(record).up_rate_kbps());
      break;
  }
  return fields.SerializeAsString();
}

uint64_t compute_digest(const ledger::BundleRecord& record, FieldGroup group) {
  return boost::endian::load_big_u64(compute_sha256({view_bytes(serialize_fields(record, group))}).data());
}

bool is_binding_group(FieldGroup group) { return group < setting_groups.front(); }

// Returns the index of `group` in binding_origins or setting_origins.
int get_origin_index(FieldGroup group) {
  return static_cast<int>(group) - (is_binding_group(group) ? 0 : static_cast<int>(setting_groups.front()));
}

const ledger::RecordOrigin& get_origin(const ledger::BundleRecord& record, FieldGroup group) {
  const auto& origins = is_binding_group(group) ? record.binding_origins() : record.setting_origins();
  const int index = get_origin_index(group);
  return index < origins.size() ? origins[index] : ledger::RecordOrigin::default_instance();
}

ledger::RecordOrigin& get_mutable_origin(ledger::BundleRecord& record, FieldGroup group) {
  auto& origins = is_binding_group(group) ? *record.mutable_binding_origins() : *record.mutable_setting_origins();
  const int index = get_origin_index(group);
  while (origins.size() <= index) origins.Add();
  return origins[index];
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
  ledger::RecordOrigin& origin = get_mutable_origin(record, group);
  origin.set_epoch(version.first);
  origin.set_revision(version.second);
  origin.set_digest(compute_digest(record, group));
}

void clear_outdated_origins(ledger::BundleRecord& record) {
  for (size_t index = 0; index < field_group_count; ++index) {
    const auto group = static_cast<FieldGroup>(index);
    if (get_origin(record, group).digest() != 0 && !has_valid_origin(record, group))
      get_mutable_origin(record, group).Clear();
  }
}

}  // namespace stackbond
