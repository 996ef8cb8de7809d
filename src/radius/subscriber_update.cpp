#include "radius/subscriber_update.h"

#include "ledger/keys.h"
#include "ledger/stamp.h"
#include "provisioning/coa_override.h"
#include "provisioning/radius_records.h"

namespace stackbond::radius {
namespace {

// Gives `change` each setting that `overlay` has.
void overlay_change(const SubscriberChange& overlay, SubscriberChange& change) {
  if (overlay.ipv4_address) change.ipv4_address = overlay.ipv4_address;
  if (overlay.routed_prefixes) change.routed_prefixes = overlay.routed_prefixes;
  if (overlay.down_rate_kbps) change.down_rate_kbps = overlay.down_rate_kbps;
  if (overlay.up_rate_kbps) change.up_rate_kbps = overlay.up_rate_kbps;
  if (overlay.is_suspended) change.is_suspended = overlay.is_suspended;
  if (overlay.is_restricted) change.is_restricted = overlay.is_restricted;
  if (overlay.pool) change.pool = overlay.pool;
}

// `change` leads to the lasting settings of `record`. This stores those as the base of `coa`, and adds its settings.
void apply_override(const ledger::BundleRecord& record, CoaOverride& coa, SubscriberChange& change) {
  Settings& base = *coa.mutable_base();
  base.Clear();
  if (coa.settings().has_down_rate_kbps())
    base.set_down_rate_kbps(change.down_rate_kbps.value_or(record.down_rate_kbps()));
  if (coa.settings().has_up_rate_kbps()) base.set_up_rate_kbps(change.up_rate_kbps.value_or(record.up_rate_kbps()));
  if (!coa.settings().routed_prefixes().empty()) {
    if (!change.routed_prefixes) *base.mutable_routed_prefixes() = record.routed_prefixes();
    for (const IpPrefix& prefix : change.routed_prefixes.value_or(std::vector<IpPrefix>()))
      base.add_routed_prefixes(prefix.to_string());
  }
  overlay_change(make_change(record.name(), {}, coa.settings()), change);
}

// Returns `base` with the fields that `overlay` has.
Settings merge_settings(Settings base, const Settings& overlay) {
  if (!overlay.routed_prefixes().empty()) base.clear_routed_prefixes();
  base.MergeFrom(overlay);
  return base;
}

// 0 is unlimited.
bool is_lower_rate(uint32_t rate, uint32_t other_rate) { return rate != 0 && (other_rate == 0 || rate < other_rate); }

// Returns the change that gives the subscriber the lasting settings of `overlay`. Its CoA ends unless `keeps_coa`.
SubscriberChange plan_lasting_change(SubscriberSnapshot& snapshot, const SubscriberChange& overlay, bool keeps_coa) {
  SubscriberState& state = snapshot.state;
  SubscriberChange change = make_coa_reversal(snapshot.record, state.coa());
  overlay_change(overlay, change);
  if (keeps_coa && state.has_coa() && !has_expired_coa(snapshot.record, state)) {
    apply_override(snapshot.record, *state.mutable_coa(), change);
  } else {
    state.clear_coa();
  }
  return change;
}

// Returns whether the subscriber was added as suspended, and has been so since.
bool awaits_first_answer(const ledger::BundleRecord& record) {
  if (!record.is_suspended()) return false;
  const ledger::Stamp* const suspension = find_stamp(record, Setting::suspension);
  if (suspension == nullptr || suspension->has_legacy_epoch()) return !record.has_session();
  const ledger::Stamp* const addition = find_stamp(record, Setting::name);
  return addition != nullptr && get_rank(*addition) == get_rank(*suspension);
}

// Its is_suspended says whether RADIUS may end the subscriber's suspension.
Settings get_previous_answer(const SubscriberSnapshot& snapshot) {
  Settings answer = snapshot.state.answer();
  if (!answer.has_is_suspended()) answer.set_is_suspended(awaits_first_answer(snapshot.record));
  return answer;
}

// Removes from `change` the end of each block that an operator has set too.
void keep_operator_blocks(SubscriberState& state, SubscriberChange& change) {
  if (change.is_suspended == false && state.has_operator_suspension()) change.is_suspended.reset();
  if (change.is_restricted == false && state.has_operator_restriction()) change.is_restricted.reset();
  if (!state.answer().is_suspended()) state.clear_has_operator_suspension();
  if (!state.answer().is_restricted()) state.clear_has_operator_restriction();
}

// Gives `answer` and `change` each new rate of `settings` that is below the subscriber's lasting one.
void apply_lower_rates(const SubscriberSnapshot& snapshot, const Settings& settings, Settings& answer,
                       SubscriberChange& change) {
  const ledger::BundleRecord& record = snapshot.record;
  const SubscriberChange reversal = make_coa_reversal(record, snapshot.state.coa());
  if (settings.down_rate_kbps() != answer.down_rate_kbps() &&
      is_lower_rate(settings.down_rate_kbps(), reversal.down_rate_kbps.value_or(record.down_rate_kbps())))
    answer.set_down_rate_kbps(change.down_rate_kbps.emplace(settings.down_rate_kbps()));
  if (settings.up_rate_kbps() != answer.up_rate_kbps() &&
      is_lower_rate(settings.up_rate_kbps(), reversal.up_rate_kbps.value_or(record.up_rate_kbps())))
    answer.set_up_rate_kbps(change.up_rate_kbps.emplace(settings.up_rate_kbps()));
}

// Returns false if the stored answer is the same.
bool store_answer(SubscriberState& state, const Settings& answer, WallTime now) {
  if (is_equal(answer, state.answer())) return false;
  *state.mutable_answer() = answer;
  state.set_answer_time(to_stored_time(now));
  return true;
}

}  // namespace

SubscriberChange make_change(const std::string& name, const Settings& previous, const Settings& settings) {
  SubscriberChange change{.name = name};
  if (settings.has_ipv4_address()) change.ipv4_address = settings.ipv4_address();
  if (!settings.routed_prefixes().empty() || !previous.routed_prefixes().empty())
    std::ranges::transform(settings.routed_prefixes(), std::back_inserter(change.routed_prefixes.emplace()),
                           parse_prefix);
  if (settings.has_down_rate_kbps() || previous.has_down_rate_kbps()) change.down_rate_kbps = settings.down_rate_kbps();
  if (settings.has_up_rate_kbps() || previous.has_up_rate_kbps()) change.up_rate_kbps = settings.up_rate_kbps();
  if (settings.has_is_suspended() && previous.is_suspended() != settings.is_suspended())
    change.is_suspended = settings.is_suspended();
  if (settings.is_restricted() != previous.is_restricted()) change.is_restricted = settings.is_restricted();
  if (!settings.pool().empty()) change.pool = settings.pool();
  return change;
}

std::vector<SubscriberSnapshot> read_snapshots(LedgerClient& ledger, const std::vector<BundleId>& ids) {
  std::vector<std::string> keys;
  for (const BundleId id : ids) keys.insert(keys.end(), {make_bundle_key(id), make_authorization_key(id)});
  const std::vector<KeyValue> entries = ledger.read_keys(keys);
  std::vector<SubscriberSnapshot> snapshots;
  auto entry = entries.begin();
  for (const BundleId id : ids) {
    SubscriberSnapshot& snapshot = snapshots.emplace_back(
        SubscriberSnapshot{id, parse_ledger_record<ledger::BundleRecord>(entry[0]), entry[0].revision, entry[1],
                           parse_ledger_record<Authorization>(entry[1])});
    snapshot.state = get_subscriber_state(snapshot.record, snapshot.authorization);
    entry += 2;
  }
  return snapshots;
}

bool has_expired_coa(const ledger::BundleRecord& record, const SubscriberState& state) {
  return state.has_coa() && (state.coa().is_expired() || state.coa().session_id() != get_online_session_id(record));
}

SubscriberChange plan_expiry(SubscriberSnapshot& snapshot) {
  if (!has_expired_coa(snapshot.record, snapshot.state)) return {.name = snapshot.record.name()};
  SubscriberChange change = make_coa_reversal(snapshot.record, snapshot.state.coa());
  snapshot.state.clear_coa();
  return change;
}

SubscriberChange plan_suspension(SubscriberSnapshot& snapshot, WallTime now) {
  if (!get_previous_answer(snapshot).is_suspended())
    snapshot.state.set_has_operator_suspension(snapshot.record.is_suspended());
  Settings answer = snapshot.state.answer();
  answer.set_is_suspended(true);
  if (!store_answer(snapshot.state, answer, now)) return plan_expiry(snapshot);
  // No conflict over an address may prevent a suspension, so it changes nothing else.
  return {.name = snapshot.record.name(), .is_suspended = true};
}

SubscriberChange plan_restriction(SubscriberSnapshot& snapshot, const Settings& settings, WallTime now) {
  Settings answer = get_previous_answer(snapshot);
  SubscriberChange change{.name = snapshot.record.name(), .is_restricted = true};
  if (answer.is_suspended()) answer.set_is_suspended(change.is_suspended.emplace(false));
  if (!answer.is_restricted()) snapshot.state.set_has_operator_restriction(snapshot.record.is_restricted());
  answer.set_is_restricted(true);
  apply_lower_rates(snapshot, settings, answer, change);
  if (!store_answer(snapshot.state, answer, now)) return plan_expiry(snapshot);
  keep_operator_blocks(snapshot.state, change);
  // No conflict over the routed prefixes of a CoA may prevent a restriction without a rate.
  if (!change.down_rate_kbps && !change.up_rate_kbps) return change;
  return plan_lasting_change(snapshot, change, /*keeps_coa=*/true);
}

SubscriberChange plan_acceptance(SubscriberSnapshot& snapshot, Settings answer, const DefaultRates& default_rates,
                                 bool is_coa_newer, WallTime now) {
  answer.set_is_suspended(false);
  const Settings previous = get_previous_answer(snapshot);
  if (!store_answer(snapshot.state, answer, now)) return plan_expiry(snapshot);
  SubscriberChange change = make_change(snapshot.record.name(), previous, answer);
  if (change.down_rate_kbps && !answer.has_down_rate_kbps()) change.down_rate_kbps = default_rates.down_rate_kbps;
  if (change.up_rate_kbps && !answer.has_up_rate_kbps()) change.up_rate_kbps = default_rates.up_rate_kbps;
  keep_operator_blocks(snapshot.state, change);
  return plan_lasting_change(snapshot, change, is_coa_newer);
}

SubscriberChange plan_partial_acceptance(SubscriberSnapshot& snapshot, const Settings& settings, WallTime now) {
  const ledger::BundleRecord& record = snapshot.record;
  Settings answer = snapshot.state.answer();
  SubscriberChange change;
  if (settings.has_ipv4_address() && settings.ipv4_address() != answer.ipv4_address())
    answer.set_ipv4_address(change.ipv4_address.emplace(settings.ipv4_address()));
  apply_lower_rates(snapshot, settings, answer, change);
  // Without this field, the first answer that is understood resumes a subscriber that awaits it.
  if (!answer.has_is_suspended() && !awaits_first_answer(record)) answer.set_is_suspended(false);
  if (!store_answer(snapshot.state, answer, now)) return plan_expiry(snapshot);
  return plan_lasting_change(snapshot, change, /*keeps_coa=*/true);
}

SubscriberChange plan_coa(SubscriberSnapshot& snapshot, const Settings& settings, bool is_permanent) {
  const ledger::BundleRecord& record = snapshot.record;
  SubscriberChange change =
      is_permanent ? make_change(record.name(), {}, settings) : make_coa_reversal(record, snapshot.state.coa());
  if (!is_permanent && has_expired_coa(record, snapshot.state)) snapshot.state.clear_coa();
  CoaOverride& coa = *snapshot.state.mutable_coa();
  *coa.mutable_settings() = merge_settings(coa.settings(), settings);
  coa.set_session_id(record.session().id());
  coa.clear_is_expired();
  apply_override(record, coa, change);
  return change;
}

SubscriberChange attach_snapshot(SubscriberChange change, const SubscriberSnapshot& snapshot) {
  const KeyValue& entry = snapshot.authorization_entry;
  Authorization authorization = snapshot.authorization;
  // `state` has taken over what an earlier release stored in these fields.
  authorization.clear_answer();
  authorization.clear_answer_time();
  authorization.clear_coa_settings();
  authorization.clear_coa_session_id();
  Transaction transaction{{{make_bundle_key(snapshot.id), snapshot.revision}, {entry.key, entry.revision}}};
  if (std::string value = authorization.SerializeAsString(); value != entry.value)
    transaction.writes.push_back({entry.key, std::move(value)});
  change.radius_state = snapshot.state;
  change.additions = std::move(transaction);
  return change;
}

std::map<BundleId, std::string> end_expired_coas(LedgerClient& ledger, std::vector<BundleId> ids) {
  std::map<BundleId, std::string> errors;
  while (!ids.empty()) {
    std::vector<BundleId> changed_ids;
    std::vector<SubscriberChange> changes;
    for (SubscriberSnapshot& snapshot : read_snapshots(ledger, std::exchange(ids, {}))) {
      if (snapshot.record.is_removed() || !has_expired_coa(snapshot.record, snapshot.state)) continue;
      const SubscriberChange change = plan_expiry(snapshot);
      changes.push_back(attach_snapshot(change, snapshot));
      changed_ids.push_back(snapshot.id);
    }
    const ChangeResult result = apply_changes(ledger, changes);
    for (const size_t index : result.outdated_indexes) ids.push_back(changed_ids[index]);
    for (const auto& [index, error] : result.errors) errors[changed_ids[index]] = error;
  }
  return errors;
}

}  // namespace stackbond::radius
