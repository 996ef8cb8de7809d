#include "provisioning/subscriber_stamps.h"

#include "ledger/keys.h"
#include "provisioning/coa_override.h"
#include "provisioning/provisioning_keys.h"

namespace stackbond {
namespace {

std::string serialize_setting(const ledger::BundleRecord& record, Setting setting) {
  ledger::BundleRecord fields;
  copy_setting(record.radius_state().has_coa() ? revert_coa_settings(record) : record, setting, fields);
  return fields.SerializeAsString();
}

}  // namespace

void copy_setting(const ledger::BundleRecord& source, Setting setting, ledger::BundleRecord& target) {
  switch (setting) {
    case Setting::name:
      return target.set_name(source.name());
    case Setting::removal:
      return target.set_is_removed(source.is_removed());
    case Setting::address:
      target.set_ipv4_address(source.ipv4_address());
      return target.set_ipv6_prefix(source.ipv6_prefix());
    case Setting::routed_prefixes:
      return target.mutable_routed_prefixes()->CopyFrom(source.routed_prefixes());
    case Setting::public_key:
      return target.set_public_key(source.public_key());
    case Setting::next_public_key:
      return target.set_next_public_key(source.next_public_key());
    case Setting::enrolment:
      return source.has_enrolment() ? target.mutable_enrolment()->CopyFrom(source.enrolment())
                                    : target.clear_enrolment();
    case Setting::suspension:
      return target.set_is_suspended(source.is_suspended());
    case Setting::down_rate:
      return target.set_down_rate_kbps(source.down_rate_kbps());
    case Setting::up_rate:
      return target.set_up_rate_kbps(source.up_rate_kbps());
    case Setting::profile:
      return target.set_profile(source.profile());
    case Setting::labels:
      return target.mutable_labels()->CopyFrom(source.labels());
    case Setting::restriction:
      return target.set_is_restricted(source.is_restricted());
  }
}

bool has_equal_setting(const ledger::BundleRecord& left, const ledger::BundleRecord& right, Setting setting) {
  return serialize_setting(left, setting) == serialize_setting(right, setting);
}

ledger::Stamp read_next_stamp(LedgerClient& client) {
  const std::vector<TransactionResult> results = client.commit_transactions(
      {{.conditions = {{std::string(lineage_key), 0}}}, {.conditions = {{std::string(absent_key), 0}}}});
  const KeyValue lineage = results[0].is_applied ? KeyValue() : results[0].current.front();
  return make_stamp(parse_ledger_record<ledger::LineageRecord>(lineage).generation(), results[1].revision + 1);
}

void stamp_changes(const ledger::BundleRecord& previous, ledger::BundleRecord& record, const ledger::Stamp& stamp) {
  for (const Setting setting : all_settings) {
    if (previous.name().empty() || !has_equal_setting(previous, record, setting)) set_stamp(record, setting, stamp);
  }
  // A new public_key ends every earlier rotation, also one that only another copy has.
  if (record.public_key() != previous.public_key()) set_stamp(record, Setting::next_public_key, stamp);
}

}  // namespace stackbond
