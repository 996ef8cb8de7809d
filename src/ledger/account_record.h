#pragma once

#include <algorithm>

#include "ledger/records.pb.h"
#include "wire/trunk_account.h"

namespace stackbond {

template <typename Enum, typename Field>
void write_counters(const Counters<Enum>& counters, Field& field) {
  field.Add(counters.values.begin(), counters.values.end());
}

inline void write_counts(const PacketCounts& counts, ledger::PacketCounts& record) {
  record.set_delivered(counts.delivered);
  record.set_delivered_bytes(counts.delivered_bytes);
  record.set_queue_dropped(counts.queue_dropped);
  write_counters(counts.undelivered, *record.mutable_undelivered());
}

// Omits what a gateway discards when it recovers the account: the undelivered ranges and the term.
inline void write_account(const BundleAccount::State& state, ledger::Account& record) {
  record.set_session_id(to_underlying(state.session_id));
  record.set_position(state.position);
  write_counts(state.closed_up, *record.mutable_closed_up());
  write_counts(state.closed_down, *record.mutable_closed_down());
  write_counters(state.gateway_counts, *record.mutable_gateway_counts());
  record.set_handed_count(state.handed_count);
  record.set_dropped_count(state.dropped_before_term + state.dropped_in_term);
  record.set_sent_bytes(state.sent_bytes_in_term);
  record.set_owner_failure_count(state.owner_failure_count);
  record.set_site_delivered_count(state.report.delivered_count);
  record.set_site_passed_count(state.report.passed_count);
  record.set_site_gap_timeout_count(state.report.gap_timeout_count);
  record.set_site_queue_dropped_count(state.report.queue_dropped_count);
}

inline uint64_t sum_traffic_bytes(const ledger::Account& account) {
  return account.closed_up().delivered_bytes() + account.closed_down().delivered_bytes() + account.sent_bytes();
}

// Stores `account` in `chunk`, unless `chunk` has a later copy of it.
inline void merge_account(const ledger::Account& account, ledger::AccountChunk& chunk) {
  // Every counter of a bundle only rises, so one sum orders two copies.
  const auto get_progress = [](const ledger::Account& copy) {
    return std::pair(sum_traffic_bytes(copy), copy.handed_count());
  };
  auto& stored_accounts = *chunk.mutable_accounts();
  const auto stored = std::ranges::find(stored_accounts, account.bundle_id(), &ledger::Account::bundle_id);
  if (stored == stored_accounts.end()) {
    *stored_accounts.Add() = account;
  } else if (get_progress(account) >= get_progress(*stored)) {
    *stored = account;
  }
}

}  // namespace stackbond
