#include "gateway/shard/address_quarantine.h"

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
    const auto previous_times = std::exchange(entry.end_times, {});
    for (const std::string& binding : record.quarantined_bindings())
      entry.end_times[binding] =
          has_gap || !previous_times.contains(binding) ? no_deadline : previous_times.at(binding);
    entry.deadline = no_deadline;
    starting_ids_.push_back(bundle_id);
  }
  entry.record = record;
  entry.revision = revision;
}

TimePoint AddressQuarantine::poll(TimePoint now) {
  for (const BundleId bundle_id : starting_ids_) {
    const auto entry = entries_.find(bundle_id);
    if (entry == entries_.end()) continue;
    TimePoint deadline = no_deadline;
    for (auto& [binding, end_time] : entry->second.end_times) {
      end_time = std::min(end_time, now + quarantine_duration);
      deadline = std::min(deadline, end_time);
    }
    timers_.schedule(bundle_id, deadline, entry->second.deadline);
  }
  starting_ids_.clear();
  while (const auto timer = timers_.pop_expired(now)) {
    const auto entry = entries_.find(timer->second);
    if (entry == entries_.end() || entry->second.deadline != timer->first) continue;
    if (store_.has_quorum()) free_bindings(entry->first, entry->second, now);
    entry->second.deadline = no_deadline;
    timers_.schedule(entry->first, now + retry_interval, entry->second.deadline);
  }
  return timers_.get_next_deadline();
}

void AddressQuarantine::free_bindings(BundleId bundle_id, const Entry& entry, TimePoint now) {
  // Restores add to a quarantine without a limit, unlike a transaction.
  constexpr size_t max_freed_count = 100;
  ledger::BundleRecord record = entry.record;
  record.clear_quarantined_bindings();
  const std::string key = make_bundle_key(bundle_id);
  Transaction transaction{{{key, entry.revision}}};
  for (const std::string& binding : entry.record.quarantined_bindings()) {
    if (now < entry.end_times.at(binding) || transaction.writes.size() == max_freed_count) {
      record.add_quarantined_bindings(binding);
    } else {
      transaction.writes.push_back({make_binding_key(binding), std::nullopt});
    }
  }
  transaction.writes.insert(transaction.writes.end(),
                            {{key, record.SerializeAsString()}, make_notice(bundle_id, record)});
  store_.commit_transaction(std::move(transaction),
                            [this, bundle_id, revision = entry.revision](const TransactionResult& result) {
                              // A notice may have another revision than its record, after a restore also a higher one.
                              ledger::BundleRecord current;
                              if (result.is_applied || !current.ParseFromString(result.current[0].value)) return;
                              const auto stored = entries_.find(bundle_id);
                              if (stored != entries_.end() && stored->second.revision == revision) {
                                handle_record(bundle_id, current, result.current[0].revision, /*is_snapshot=*/false);
                              }
                            });
}

}  // namespace stackbond
