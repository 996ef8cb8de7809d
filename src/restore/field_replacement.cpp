#include "restore/field_replacement.h"

#include <algorithm>

#include "ledger/subscriber_record.h"
#include "provisioning/coa_override.h"
#include "provisioning/ledger_client.h"
#include "provisioning/record_editor.h"

namespace stackbond {
namespace {

void assign_routed_prefixes(ledger::BundleRecord& record, const management::CachedRecord& cached) {
  auto& quarantined = *record.mutable_quarantined_bindings();
  for (const std::string& prefix : list_held_prefixes(record)) record.add_quarantined_bindings(prefix);
  *record.mutable_routed_prefixes() = cached.routed_prefixes();
  if (record.radius_state().has_coa())
    end_overrides({.routed_prefixes = std::vector<IpPrefix>()}, *record.mutable_radius_state());
  if (!cached.prefix_override().empty()) {
    const auto cached_coa = parse_ledger_record<radius::CoaOverride>({"", cached.prefix_override()});
    radius::CoaOverride& coa = *record.mutable_radius_state()->mutable_coa();
    if (!coa.has_settings()) coa.set_session_id(cached_coa.session_id());
    coa.set_is_expired(coa.is_expired() || cached_coa.is_expired());
    *coa.mutable_settings()->mutable_routed_prefixes() = cached_coa.settings().routed_prefixes();
    *coa.mutable_base()->mutable_routed_prefixes() = cached_coa.base().routed_prefixes();
  }
  for (const std::string& prefix : list_held_prefixes(record))
    quarantined.erase(std::remove(quarantined.begin(), quarantined.end(), prefix), quarantined.end());
}

// stackbond-radius applies only an answer that differs from the stored one, and ends only its own suspensions.
void replace_answer_field(radius::Settings& answer, const radius::Settings& source, FieldGroup group) {
  if (group == FieldGroup::address) {
    answer.clear_ipv4_address();
    if (source.has_ipv4_address()) answer.set_ipv4_address(source.ipv4_address());
  } else if (group == FieldGroup::routed_prefixes) {
    *answer.mutable_routed_prefixes() = source.routed_prefixes();
  } else if (group == FieldGroup::suspension) {
    answer.set_is_suspended(source.is_suspended());
  } else if (group == FieldGroup::down_rate) {
    answer.clear_down_rate_kbps();
    if (source.has_down_rate_kbps()) answer.set_down_rate_kbps(source.down_rate_kbps());
  } else if (group == FieldGroup::up_rate) {
    answer.clear_up_rate_kbps();
    if (source.has_up_rate_kbps()) answer.set_up_rate_kbps(source.up_rate_kbps());
  }
}

void replace_radius_state(radius::SubscriberState& state, const radius::SubscriberState& source, FieldGroup group) {
  if (group == FieldGroup::down_rate) end_overrides({.down_rate_kbps = 0}, state);
  if (group == FieldGroup::up_rate) end_overrides({.up_rate_kbps = 0}, state);
  if (state.has_answer()) {
    replace_answer_field(*state.mutable_answer(), source.answer(), group);
  } else if (source.has_answer()) {
    *state.mutable_answer() = source.answer();
  }
  state.set_answer_time(std::max(state.answer_time(), source.answer_time()));
}

void replace_values(ledger::BundleRecord& record, const ledger::BundleRecord& source, FieldGroup group) {
  switch (group) {
    case FieldGroup::address:
      // A session's acceptance names its addresses.
      end_sessions(record);
      replace_addresses(record, source);
      if (source.gateway_id() != 0) record.set_gateway_id(source.gateway_id());
      break;
    case FieldGroup::routed_prefixes: {
      management::CachedRecord prefixes;
      *prefixes.mutable_routed_prefixes() = source.routed_prefixes();
      assign_routed_prefixes(record, prefixes);
      break;
    }
    case FieldGroup::identity:
      record.set_name(source.name());
      record.clear_is_removed();
      break;
    case FieldGroup::public_key:
      end_sessions(record);
      record.set_public_key(source.public_key());
      if (record.next_public_key() == record.public_key()) record.clear_next_public_key();
      break;
    case FieldGroup::next_public_key:
      if (source.next_public_key() != record.public_key()) record.set_next_public_key(source.next_public_key());
      break;
    case FieldGroup::enrolment:
      record.clear_enrolment();
      if (source.has_enrolment()) *record.mutable_enrolment() = source.enrolment();
      break;
    case FieldGroup::suspension:
      if (source.is_suspended()) fence_owner(record);
      record.set_is_suspended(source.is_suspended());
      break;
    case FieldGroup::down_rate:
      record.set_down_rate_kbps(source.down_rate_kbps());
      break;
    case FieldGroup::up_rate:
      record.set_up_rate_kbps(source.up_rate_kbps());
      break;
  }
}

}  // namespace

void replace_addresses(ledger::BundleRecord& record, const ledger::BundleRecord& source) {
  auto& quarantined = *record.mutable_quarantined_bindings();
  const std::string address = IpAddress::from_ipv4(source.ipv4_address()).to_string();
  quarantined.erase(std::remove(quarantined.begin(), quarantined.end(), address), quarantined.end());
  if (record.ipv4_address() != 0 && record.ipv4_address() != source.ipv4_address())
    record.add_quarantined_bindings(IpAddress::from_ipv4(record.ipv4_address()).to_string());
  record.set_ipv4_address(source.ipv4_address());
  record.set_ipv6_prefix(source.ipv6_prefix());
}

void replace_routed_prefixes(ledger::BundleRecord& record, const management::CachedRecord& cached) {
  // The notices of earlier versions omit the CoA.
  if (cached.prefix_override().empty() && std::ranges::equal(record.routed_prefixes(), cached.routed_prefixes()))
    return;
  assign_routed_prefixes(record, cached);
}

void replace_fields(ledger::BundleRecord& record, const ledger::BundleRecord& source, FieldGroup group) {
  // The usage of a subscriber stays in its shard, also after a removal.
  if (record.gateway_id() == 0) record.set_gateway_id(source.gateway_id());
  const bool is_unbound = record.is_removed() && std::ranges::count(binding_groups, group) > 0;
  if (!is_unbound && !has_equal_fields(record, source, group)) {
    replace_values(record, revert_coa_settings(source), group);
    if (record.has_radius_state() || source.radius_state().has_answer())
      replace_radius_state(*record.mutable_radius_state(), source.radius_state(), group);
  }
  const bool implies_removal = source.is_removed() && (group == FieldGroup::identity || group == FieldGroup::address);
  if (implies_removal && mark_removed(record)) end_sessions(record);
}

}  // namespace stackbond
