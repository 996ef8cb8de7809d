#include "radius/subscriber_update.h"

#include "ledger/keys.h"
#include "provisioning/coa_override.h"
#include "provisioning/radius_records.h"
#include "radius/schedule.h"
#include "radius/settings.h"

namespace stackbond::radius {
namespace {

// Gives `change` each setting that `overlay` has.
void overlay_change(const SubscriberChange& overlay, SubscriberChange& change) {
  if (overlay.ipv4_address) change.ipv4_address = overlay.ipv4_address;
  if (overlay.routed_prefixes) change.routed_prefixes = overlay.routed_prefixes;
  if (overlay.down_rate_kbps) change.down_rate_kbps = overlay.down_rate_kbps;
  if (overlay.up_rate_kbps) change.up_rate_kbps = overlay.up_rate_kbps;
  if (overlay.is_suspended) change.is_suspended = overlay.is_suspended;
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

}  // namespace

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

SubscriberChange plan_answer(SubscriberSnapshot& snapshot, const Settings& answer, bool is_coa_newer, WallTime now) {
  const ledger::BundleRecord& record = snapshot.record;
  SubscriberState& state = snapshot.state;
  if (is_equal(answer, state.answer())) return plan_expiry(snapshot);
  const Settings previous_answer = std::exchange(*state.mutable_answer(), answer);
  state.set_answer_time(to_stored_time(now));
  // No conflict over an address may prevent a suspension, so it changes nothing else.
  if (answer.is_suspended()) return {.name = record.name(), .is_suspended = true};
  SubscriberChange change = make_coa_reversal(record, state.coa());
  overlay_change(make_change(record.name(), previous_answer, answer), change);
  if (is_coa_newer && state.has_coa() && !has_expired_coa(record, state)) {
    apply_override(record, *state.mutable_coa(), change);
  } else {
    state.clear_coa();
  }
  return change;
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
  if (snapshot.state.has_answer()) *authorization.mutable_answer() = snapshot.state.answer();
  authorization.set_answer_time(snapshot.state.answer_time());
  authorization.clear_coa_settings();
  authorization.clear_coa_session_id();
  Transaction transaction{{{make_bundle_key(snapshot.id), snapshot.revision}, {entry.key, entry.revision}}};
  if (std::string value = authorization.SerializeAsString(); value != entry.value)
    transaction.writes.push_back({entry.key, std::move(value)});
  change.radius_state = snapshot.state;
  change.additions = std::move(transaction);
  return change;
}

std::string end_expired_coas(LedgerClient& ledger, const std::vector<BundleId>& ids) {
  std::vector<SubscriberChange> changes;
  for (SubscriberSnapshot& snapshot : read_snapshots(ledger, ids)) {
    if (snapshot.record.is_removed()) continue;
    const SubscriberChange change = plan_expiry(snapshot);
    changes.push_back(attach_snapshot(change, snapshot));
  }
  const ChangeResult result = apply_changes(ledger, changes);
  return result.errors.empty() ? "" : "cannot end a CoA: " + result.errors.begin()->second;
}

}  // namespace stackbond::radius
