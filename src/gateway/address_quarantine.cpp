#include "gateway/address_quarantine.h"

#include <algorithm>

#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// An entry stays until the watch shows its bindings freed, so a commit that lost to another write is repeated.
constexpr Duration retry_interval = 2s;

}  // namespace

void AddressQuarantine::handle_record(BundleId bundle_id, const ledger::BundleRecord& record, Revision revision,
                                      bool is_snapshot) {
  if (record.quarantined_bindings().empty()) {
    entries_.erase(bundle_id);
    return;
  }
  Entry& entry = entries_[bundle_id];
  const bool has_gap = is_snapshot && revision != entry.revision;
  if (has_gap || !std::ranges::equal(record.quarantined_bindings(), entry.record.quarantined_bindings())) {
    entry.deadline = no_deadline;
    starting_ids_.push_back(bundle_id);
  }
  entry.record = record;
  entry.revision = revision;
}

TimePoint AddressQuarantine::poll(TimePoint now) {
  for (const BundleId bundle_id : starting_ids_) {
    const auto entry = entries_.find(bundle_id);
    if (entry != entries_.end()) timers_.schedule(bundle_id, now + quarantine_duration, entry->second.deadline);
  }
  starting_ids_.clear();
  while (const auto timer = timers_.pop_expired(now)) {
    const auto entry = entries_.find(timer->second);
    if (entry == entries_.end() || entry->second.deadline != timer->first) continue;
    if (store_.has_quorum()) free_bindings(entry->first, entry->second);
    entry->second.deadline = no_deadline;
    timers_.schedule(entry->first, now + retry_interval, entry->second.deadline);
  }
  return timers_.get_next_deadline();
}

void AddressQuarantine::free_bindings(BundleId bundle_id, const Entry& entry) {
  ledger::BundleRecord record = entry.record;
  record.clear_quarantined_bindings();
  const std::string key = make_bundle_key(bundle_id);
  Transaction transaction{{{key, entry.revision}}, {{key, record.SerializeAsString()}, make_notice(bundle_id, record)}};
  for (const std::string& binding : entry.record.quarantined_bindings()) {
    transaction.writes.push_back({make_binding_key(binding), std::nullopt});
  }
  store_.commit_transaction(std::move(transaction), [this, bundle_id](const TransactionResult& result) {
    // A server's commit writes no notice.
    ledger::BundleRecord current;
    if (result.is_applied || !current.ParseFromString(result.current[0].value)) return;
    const auto stored = entries_.find(bundle_id);
    if (stored != entries_.end() && stored->second.revision < result.current[0].revision) {
      handle_record(bundle_id, current, result.current[0].revision, /*is_snapshot=*/false);
    }
  });
}

}  // namespace stackbond
