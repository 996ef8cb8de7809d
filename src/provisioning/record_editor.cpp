#include "provisioning/record_editor.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/subscriber_record.h"
#include "provisioning/coa_override.h"

namespace stackbond {
namespace {

// With the bindings that a removal adds, their deletion still fits into one ledger transaction.
constexpr int max_quarantined_count = 64;

std::string format_address(uint32_t ipv4_address) { return IpAddress::from_ipv4(ipv4_address).to_string(); }

}  // namespace

RecordEditor::RecordEditor(SubscriberChange change, BundleId id, const ledger::BundleRecord& stored_record,
                           ledger::BundleRecord& record, std::vector<std::string>& new_bindings)
    : change_(std::move(change)), id_(id), stored_record_(stored_record), record_(record), new_bindings_(new_bindings) {
  if (change_.is_imported) omit_base_settings(stored_record_, change_);
  // A client of the API reads the values of a CoA, and may send them back.
  if (change_.remote_request) omit_coa_settings(stored_record_, change_);
}

void RecordEditor::apply_settings() {
  apply_keys();
  if (change_.radius_state) {
    *record_.mutable_radius_state() = *change_.radius_state;
    if (record_.radius_state().ByteSizeLong() == 0) record_.clear_radius_state();
  } else if (record_.radius_state().has_coa()) {
    end_overrides(change_, *record_.mutable_radius_state());
  }
  if (!change_.radius_state) reconcile_radius_blocks();
  if (change_.enrolment) *record_.mutable_enrolment() = *change_.enrolment;
  const uint32_t down_rate = change_.down_rate_kbps.value_or(record_.down_rate_kbps());
  const uint32_t up_rate = change_.up_rate_kbps.value_or(record_.up_rate_kbps());
  if (down_rate != record_.down_rate_kbps() || up_rate != record_.up_rate_kbps()) notify_owner();
  record_.set_down_rate_kbps(down_rate);
  record_.set_up_rate_kbps(up_rate);
  if (change_.profile && *change_.profile != record_.profile()) {
    record_.set_profile(*change_.profile);
    notify_owner();
  }
  if (change_.is_restricted && *change_.is_restricted != record_.is_restricted()) {
    record_.set_is_restricted(*change_.is_restricted);
    notify_owner();
  }
  if (change_.remote_request) append_api_request(*change_.remote_request, record_);
  if (change_.replaces_labels || !change_.labels.empty()) apply_labels();
  const bool is_suspended = change_.is_suspended.value_or(record_.is_suspended());
  if (is_suspended && !record_.is_suspended()) fence_owner(record_);
  record_.set_is_suspended(is_suspended);
  if (change_.ended_session_id == record_.session().id()) end_sessions(record_);
}

void RecordEditor::reconcile_radius_blocks() {
  const radius::Settings& answer = stored_record_.radius_state().answer();
  const auto is_operator_decision = [this](std::optional<bool> value, bool stored_value) {
    return value && (*value != stored_value || !(change_.is_imported || change_.is_replacement));
  };
  if (answer.is_suspended() && is_operator_decision(change_.is_suspended, stored_record_.is_suspended()))
    record_.mutable_radius_state()->set_has_operator_suspension(*change_.is_suspended);
  if (answer.is_restricted() && is_operator_decision(change_.is_restricted, stored_record_.is_restricted()))
    record_.mutable_radius_state()->set_has_operator_restriction(*change_.is_restricted);
  if (answer.is_suspended() && change_.is_suspension_default) change_.is_suspended.reset();
  if (answer.is_restricted() && change_.is_restriction_default) change_.is_restricted.reset();
}

void RecordEditor::apply_labels() {
  Labels labels = change_.labels;
  if (!change_.replaces_labels) labels.merge(get_labels(record_));
  set_labels(labels, record_);
}

void RecordEditor::apply_keys() {
  const std::string key = change_.public_key ? to_byte_string(*change_.public_key) : record_.public_key();
  const std::string next_key = change_.next_public_key ? to_byte_string(*change_.next_public_key) : "";
  if (id_ == BundleId{}) {
    if (key.empty() && !change_.may_lack_key) {
      throw std::runtime_error(fmt::format("no subscriber is named {}, and adding one needs {}", change_.name,
                                           change_.enrolment     ? "--add"
                                           : change_.is_imported ? "a public key, an address or a pool"
                                                                 : "a public key"));
    }
    record_.set_name(change_.name);
  }
  // An existing subscriber has no key either until its site has enrolled.
  if (record_.public_key().empty()) {
    record_.set_public_key(key);
    if (key == record_.next_public_key()) record_.clear_next_public_key();
  }
  // After a rotation, a repeat of the change that started it names the retired key.
  if (key != record_.public_key() && key != record_.next_public_key() && next_key != record_.public_key()) {
    throw std::runtime_error(
        fmt::format("subscriber {} exists with another public key; subscriber rotate-key changes it", change_.name));
  }
  if (next_key.empty()) return;
  if (change_.revokes_current_key && next_key != record_.public_key()) {
    record_.set_public_key(next_key);
    end_sessions(record_);
  }
  const std::string accepted_key = next_key == record_.public_key() ? "" : next_key;
  if (accepted_key != record_.next_public_key()) notify_owner();
  record_.set_next_public_key(accepted_key);
}

void RecordEditor::apply_fixed_address(AddressAllocator& allocator) {
  if (!change_.ipv4_address || *change_.ipv4_address == record_.ipv4_address()) return;
  const AddressBinding binding = allocator.describe_address(*change_.ipv4_address);
  const std::string text = format_address(*change_.ipv4_address);
  if (const Pool& pool = *allocator.find_pool(*change_.ipv4_address); pool.settings.is_disabled)
    throw std::runtime_error(
        fmt::format("the address {} is in the disabled pool {}", text, pool.ipv4_prefix.to_string()));
  // The bundle's fence and counters stay in its shard.
  if (record_.gateway_id() != 0 && to_underlying(binding.shard_id) != record_.gateway_id() && !binding.is_portable) {
    throw std::runtime_error(fmt::format(
        "the address {} belongs to gateway {}, and subscriber {} to shard {}; remove it and add it again to move it",
        text, to_underlying(binding.shard_id), change_.name, record_.gateway_id()));
  }
  allocator.get_group_prefixes().reject_unusable(binding.addresses);
  if (id_ == BundleId{} && allocator.is_withheld(*change_.ipv4_address)) record_.set_is_readded(true);
  if (!take_from_quarantine(text)) {
    allocator.reserve_address(*change_.ipv4_address, change_.name);
    new_bindings_.push_back(text);
  }
  set_address(binding);
}

void RecordEditor::apply_other_bindings(AddressAllocator& allocator) {
  const Pool* const pool = allocator.find_pool(record_.ipv4_address());
  const bool changes_pool = change_.pool && (pool == nullptr || pool->settings.name != *change_.pool);
  if (changes_pool && !allocator.has_pool(*change_.pool)) throw std::runtime_error("no pool is named " + *change_.pool);
  if (changes_pool && change_.ipv4_address) {
    throw std::runtime_error(
        fmt::format("the address {} is in no pool named {}", format_address(*change_.ipv4_address), *change_.pool));
  }
  if (changes_pool || record_.ipv4_address() == 0) apply_free_address(allocator);
  if (change_.routed_prefixes || change_.radius_state) apply_routed_prefixes(allocator);
}

void RecordEditor::apply_free_address(AddressAllocator& allocator) {
  const auto binding =
      allocator.allocate_address(static_cast<ShardId>(record_.gateway_id()), change_.pool.value_or(""));
  if (!binding && (id_ == BundleId{} || change_.pool) && allocator.has_withheld_addresses()) {
    throw std::runtime_error(
        fmt::format("no address is free for subscriber {}, apart from those that the subscribers whom a restore has "
                    "lost may have: add "
                    "them again with --address, and then run `ledger confirm-restore`",
                    change_.name));
  }
  if (!binding && change_.pool) {
    throw std::runtime_error(
        fmt::format("the pool {} is disabled or has no free address for subscriber {}", *change_.pool, change_.name));
  }
  if (!binding) return;
  new_bindings_.push_back(format_address(binding->addresses.ipv4_address));
  set_address(*binding);
}

void RecordEditor::apply_routed_prefixes(AddressAllocator& allocator) {
  if (change_.routed_prefixes) {
    if (record_.ipv4_address() == 0 && !change_.routed_prefixes->empty()) {
      throw std::runtime_error(
          fmt::format("no pool has a free address for subscriber {}, and routed prefixes need one", change_.name));
    }
    record_.clear_routed_prefixes();
    for (const IpPrefix& prefix : *change_.routed_prefixes) record_.add_routed_prefixes(prefix.to_string());
  }
  const std::vector<std::string> previous = list_held_prefixes(stored_record_);
  const std::vector<std::string> current = list_held_prefixes(record_);
  for (const std::string& text : current) {
    if (std::ranges::count(previous, text) > 0) continue;
    const IpPrefix prefix = parse_prefix(text);
    allocator.get_group_prefixes().reject_unusable(prefix);
    if (take_from_quarantine(text)) continue;
    allocator.reserve_route(prefix, id_, change_.name);
    new_bindings_.push_back(text);
  }
  for (const std::string& text : previous) {
    if (std::ranges::count(current, text) == 0) add_to_quarantine(text);
  }
}

void RecordEditor::set_address(const AddressBinding& binding) {
  if (record_.ipv4_address() != 0) {
    add_to_quarantine(format_address(record_.ipv4_address()));
    // A session's acceptance names its addresses.
    end_sessions(record_);
  }
  if (record_.gateway_id() == 0) record_.set_gateway_id(to_underlying(binding.shard_id));
  record_.set_ipv4_address(binding.addresses.ipv4_address);
  record_.set_ipv6_prefix(binding.addresses.ipv6_prefix);
  record_.set_ipv6_prefix_length(binding.ipv6_length != 64 ? binding.ipv6_length : 0);
}

bool RecordEditor::take_from_quarantine(const std::string& binding) {
  const auto entry = std::ranges::find(record_.quarantined_bindings(), binding);
  if (entry == record_.quarantined_bindings().end()) return false;
  record_.mutable_quarantined_bindings()->erase(entry);
  return true;
}

void RecordEditor::add_to_quarantine(const std::string& binding) {
  if (record_.quarantined_bindings_size() >= max_quarantined_count) {
    throw std::runtime_error(fmt::format("subscriber {} has {} bindings in quarantine; wait until it ends",
                                         change_.name, max_quarantined_count));
  }
  record_.add_quarantined_bindings(binding);
}

void RecordEditor::notify_owner() { record_.set_has_unapplied_change(record_.owner_id() != 0); }

std::vector<std::string> list_held_prefixes(const ledger::BundleRecord& record) {
  std::vector<std::string> prefixes(record.routed_prefixes().begin(), record.routed_prefixes().end());
  for (const std::string& prefix : record.radius_state().coa().base().routed_prefixes()) {
    if (std::ranges::count(prefixes, prefix) == 0) prefixes.push_back(prefix);
  }
  return prefixes;
}

void append_api_request(const RemoteRequest<Subscriber>& request, ledger::BundleRecord& record) {
  constexpr int max_api_request_count = 8;
  if (request.identity) *record.add_api_requests() = *request.identity;
  if (record.api_requests_size() > max_api_request_count) record.mutable_api_requests()->DeleteSubrange(0, 1);
}

// A removed record can have bindings if an earlier release has written it, or a restore has merged it.
bool mark_removed(ledger::BundleRecord& record) {
  if (record.is_removed() && record.ipv4_address() == 0 && record.routed_prefixes().empty()) return false;
  record.set_is_removed(true);
  fence_owner(record);
  if (record.ipv4_address() != 0) record.add_quarantined_bindings(format_address(record.ipv4_address()));
  for (const std::string& prefix : list_held_prefixes(record)) record.add_quarantined_bindings(prefix);
  if (record.has_radius_state()) record.mutable_radius_state()->clear_coa();
  record.clear_ipv4_address();
  record.clear_ipv6_prefix();
  record.clear_ipv6_prefix_length();
  record.clear_routed_prefixes();
  return true;
}

}  // namespace stackbond
