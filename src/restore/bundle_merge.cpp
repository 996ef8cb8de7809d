#include "restore/bundle_merge.h"

#include <algorithm>

#include "ledger/keys.h"
#include "ledger/subscriber_record.h"
#include "provisioning/coa_override.h"
#include "provisioning/record_editor.h"
#include "provisioning/subscriber_stamps.h"
#include "restore/legacy_stamps.h"
#include "restore/site_record_merge.h"

namespace stackbond {
namespace {

struct ParsedCopy {
  const BundleCopy* copy = nullptr;
  ledger::BundleRecord record;

  // A notice has no name.
  [[nodiscard]] bool is_whole() const { return !record.name().empty(); }
  [[nodiscard]] bool is_fence() const { return copy->kind == BundleCopy::Kind::fence; }
  [[nodiscard]] ledger::Stamp get_stamp() const { return make_stamp(copy->generation, copy->revision); }
};

// An owner's claim has no stamp. It has news only while its gateway lacks the ledger, and then follows all that the
// other copies show.
void stamp_claimed_address(const ParsedCopy* previous, ParsedCopy& fence) {
  ledger::BundleRecord& record = fence.record;
  const bool is_known = previous != nullptr && (previous->record.epoch() >= record.epoch() ||
                                                has_equal_setting(previous->record, record, Setting::address));
  if (is_known || record.ipv4_address() == 0) return;
  ledger::Stamp stamp = fence.get_stamp();
  if (previous != nullptr && previous->copy->generation == stamp.generation())
    stamp.set_revision(std::max(stamp.revision(), previous->copy->revision));
  stamp.set_completion_epoch(record.epoch());
  set_stamp(record, Setting::address, std::move(stamp));
}

// Returns the copies from the earliest to the latest, each with a stamp for every setting that it knows.
std::vector<ParsedCopy> parse_copies(BundleId id, const std::vector<BundleCopy>& copies) {
  std::vector<ParsedCopy> parsed_copies;
  for (const BundleCopy& copy : copies) {
    ParsedCopy& parsed = parsed_copies.emplace_back(ParsedCopy{&copy});
    if (!parsed.record.ParseFromString(copy.record))
      throw std::runtime_error("a copy of ledger key " + make_bundle_key(id) + " holds no valid record");
    if (!parsed.is_fence()) add_legacy_stamps(parsed.get_stamp(), parsed.record);
  }
  std::ranges::sort(parsed_copies, {}, [](const ParsedCopy& parsed) {
    return std::tuple(parsed.copy->generation, parsed.record.epoch(), parsed.copy->revision,
                      std::string_view(parsed.copy->record), parsed.copy->kind);
  });
  for (ParsedCopy& fence : parsed_copies) {
    const ParsedCopy* previous = nullptr;
    for (const ParsedCopy& other : parsed_copies) {
      if (!other.is_fence() && other.copy->generation >= fence.copy->generation) previous = &other;
    }
    if (fence.is_fence()) stamp_claimed_address(previous, fence);
  }
  for (ParsedCopy& parsed : parsed_copies) {
    for (const ParsedCopy& other : parsed_copies) raise_legacy_completion(other.record, parsed.record);
  }
  return parsed_copies;
}

void remove_from_quarantine(const std::string& binding, ledger::BundleRecord& record) {
  auto& bindings = *record.mutable_quarantined_bindings();
  bindings.erase(std::remove(bindings.begin(), bindings.end(), binding), bindings.end());
}

// Takes the prefixes of `source` together with a CoA that has set them.
void replace_prefixes(const ledger::BundleRecord& source, ledger::BundleRecord& record) {
  for (const std::string& prefix : list_held_prefixes(record)) record.add_quarantined_bindings(prefix);
  copy_setting(source, Setting::routed_prefixes, record);
  if (record.radius_state().has_coa())
    end_overrides({.routed_prefixes = std::vector<IpPrefix>()}, *record.mutable_radius_state());
  if (const radius::CoaOverride& source_coa = source.radius_state().coa();
      !source_coa.settings().routed_prefixes().empty()) {
    radius::CoaOverride& coa = *record.mutable_radius_state()->mutable_coa();
    if (!coa.has_settings()) coa.set_session_id(source_coa.session_id());
    coa.set_is_expired(coa.is_expired() || source_coa.is_expired());
    *coa.mutable_settings()->mutable_routed_prefixes() = source_coa.settings().routed_prefixes();
    *coa.mutable_base()->mutable_routed_prefixes() = source_coa.base().routed_prefixes();
  }
  for (const std::string& prefix : list_held_prefixes(record)) remove_from_quarantine(prefix, record);
}

void replace_address(const ledger::BundleRecord& source, ledger::BundleRecord& record) {
  // A session's acceptance names its addresses.
  end_sessions(record);
  remove_from_quarantine(IpAddress::from_ipv4(source.ipv4_address()).to_string(), record);
  if (record.ipv4_address() != 0)
    record.add_quarantined_bindings(IpAddress::from_ipv4(record.ipv4_address()).to_string());
  copy_setting(source, Setting::address, record);
  record.set_ipv6_prefix_length(source.ipv6_prefix_length());
  if (source.gateway_id() != 0) record.set_gateway_id(source.gateway_id());
}

// stackbond-radius applies only an answer that differs from the stored one, and ends only its own suspensions. So a
// setting and its part of the answer come from one copy.
void replace_answer_field(const radius::SubscriberState& source, Setting setting, radius::SubscriberState& state) {
  if (!state.has_answer() && source.has_answer()) *state.mutable_answer() = source.answer();
  if (!state.has_answer()) return;
  state.set_answer_time(std::max(state.answer_time(), source.answer_time()));
  const radius::Settings& source_answer = source.answer();
  radius::Settings& answer = *state.mutable_answer();
  if (setting == Setting::address) {
    source_answer.has_ipv4_address() ? answer.set_ipv4_address(source_answer.ipv4_address())
                                     : answer.clear_ipv4_address();
    answer.set_pool(source_answer.pool());
  } else if (setting == Setting::routed_prefixes) {
    *answer.mutable_routed_prefixes() = source_answer.routed_prefixes();
  } else if (setting == Setting::suspension) {
    answer.set_is_suspended(source_answer.is_suspended());
    state.set_has_operator_suspension(source.has_operator_suspension());
  } else if (setting == Setting::restriction) {
    answer.set_is_restricted(source_answer.is_restricted());
    state.set_has_operator_restriction(source.has_operator_restriction());
  } else if (setting == Setting::down_rate) {
    source_answer.has_down_rate_kbps() ? answer.set_down_rate_kbps(source_answer.down_rate_kbps())
                                       : answer.clear_down_rate_kbps();
  } else if (setting == Setting::up_rate) {
    source_answer.has_up_rate_kbps() ? answer.set_up_rate_kbps(source_answer.up_rate_kbps())
                                     : answer.clear_up_rate_kbps();
  }
}

void replace_setting(const ParsedCopy& source_copy, Setting setting, ledger::BundleRecord& record) {
  ledger::BundleRecord source = revert_coa_settings(source_copy.record);
  if (source.radius_state().has_coa()) source.mutable_radius_state()->clear_coa();
  if (setting == Setting::address) {
    replace_address(source, record);
  } else if (setting == Setting::routed_prefixes) {
    replace_prefixes(source, record);
  } else {
    copy_setting(source, setting, record);
  }
  if (setting == Setting::removal || setting == Setting::public_key ||
      (setting == Setting::enrolment && source.enrolment().is_used()))
    end_sessions(record);
  if (setting == Setting::suspension && source.is_suspended()) fence_owner(record);
  if (record.radius_state().has_coa()) {
    if (setting == Setting::down_rate) end_overrides({.down_rate_kbps = 0}, *record.mutable_radius_state());
    if (setting == Setting::up_rate) end_overrides({.up_rate_kbps = 0}, *record.mutable_radius_state());
  }
  const bool has_answer_field = source_copy.is_whole() || setting == Setting::suspension;
  if (has_answer_field && (record.has_radius_state() || source.radius_state().has_answer()))
    replace_answer_field(source.radius_state(), setting, *record.mutable_radius_state());
}

// Returns the latest of the copies with the highest stamp, or null.
const ParsedCopy* find_latest_copy(const std::vector<ParsedCopy>& copies, Setting setting) {
  const ParsedCopy* latest = nullptr;
  for (const ParsedCopy& copy : copies) {
    const ledger::Stamp* const stamp = find_stamp(copy.record, setting);
    if (stamp != nullptr && (latest == nullptr || get_rank(*stamp) >= get_rank(*find_stamp(latest->record, setting))))
      latest = &copy;
  }
  return latest;
}

}  // namespace

MergedBundle merge_bundle_copies(BundleId id, const std::vector<BundleCopy>& copies) {
  const std::vector<ParsedCopy> parsed_copies = parse_copies(id, copies);
  MergedBundle merged{.id = id};
  ledger::BundleRecord& record = merged.record;
  const ParsedCopy* base = nullptr;
  std::vector<WholeRecordCopy> whole_copies;
  uint32_t highest_epoch = 0;
  uint32_t shard_id = 0;
  for (const ParsedCopy& parsed : parsed_copies) {
    if (parsed.is_whole()) {
      base = &parsed;
      whole_copies.push_back({parsed.copy->generation, &parsed.record});
    }
    if (parsed.copy->kind == BundleCopy::Kind::ledger) merged.history_record = parsed.copy->record;
    if (parsed.record.gateway_id() != 0) shard_id = parsed.record.gateway_id();
    merged.generation = parsed.copy->generation;
    highest_epoch = std::max(highest_epoch, parsed.record.epoch());
  }
  if (base != nullptr) record = base->record;
  merge_site_records(whole_copies, record);
  record.clear_stamps();
  record.set_gateway_id(shard_id);
  ledger::Stamp lowest_stamp;
  lowest_stamp.set_legacy_epoch(0);
  for (const Setting setting : all_settings) {
    const ParsedCopy* const latest = find_latest_copy(parsed_copies, setting);
    set_stamp(record, setting, latest != nullptr ? *find_stamp(latest->record, setting) : lowest_stamp);
    if (latest != nullptr && latest != base && !has_equal_setting(latest->record, record, setting))
      replace_setting(*latest, setting, record);
  }
  // The site uses the prefixes of a CoA that only a later notice shows.
  const ParsedCopy* prefix_copy = find_latest_copy(parsed_copies, Setting::routed_prefixes);
  if (prefix_copy != nullptr && (base == nullptr || prefix_copy > base)) {
    replace_prefixes(prefix_copy->record, record);
  } else {
    prefix_copy = base;
  }
  if (!record.radius_state().coa().settings().routed_prefixes().empty()) merged.coa_stamp = prefix_copy->get_stamp();
  if (record.is_removed()) mark_removed(record);
  record.set_epoch(highest_epoch);
  return merged;
}

}  // namespace stackbond
