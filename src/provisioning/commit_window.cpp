#include "provisioning/commit_window.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "provisioning/audited_commit.h"

namespace stackbond {
namespace {

std::string make_window_key(std::string_view prefix, WallTime start_time) {
  return fmt::format("{}{}", prefix, to_stored_time(start_time));
}

WallTime parse_window_time(const std::string& text) {
  int64_t time = 0;
  if (!absl::SimpleAtoi(text.substr(text.rfind('/') + 1), &time))
    throw std::runtime_error("a commit window in the ledger has a malformed time");
  return to_wall_time(time);
}

bool has_binding_event(const Transaction& transaction) {
  return std::ranges::any_of(transaction.writes,
                             [](const auto& write) { return write.key.starts_with(binding_history_prefix); });
}

// No transaction with the condition `window` may be pending.
void close_window(LedgerClient& client, const Transaction::Condition& window) {
  const WallTime start_time = parse_window_time(window.key);
  const WallTime now = client.create_stamp().time;
  Transaction transaction{{window}, {{window.key, std::nullopt}}};
  if (now > start_time + 1s)
    transaction.writes.push_back(
        {make_window_key(closed_window_prefix, start_time), std::to_string(to_stored_time(now))});
  client.commit_transactions({transaction});
}

}  // namespace

std::vector<TransactionResult> commit_in_window(LedgerClient& client, std::vector<Transaction> transactions,
                                                WallTime start_time) {
  if (std::ranges::none_of(transactions, has_binding_event))
    return commit_audited_transactions(client, std::move(transactions));
  const std::string key = make_window_key(open_window_prefix, start_time);
  const TransactionResult opening = client.commit_transactions({make_replacement({.key = key}, "")}).front();
  const Transaction::Condition window{key, opening.is_applied ? opening.revision : opening.current.front().revision};
  for (Transaction& transaction : transactions) transaction.conditions.push_back(window);
  std::vector<TransactionResult> results = commit_audited_transactions(client, std::move(transactions));
  close_window(client, window);
  return results;
}

void close_abandoned_windows(LedgerClient& client) {
  // A process that still runs repeats its remaining transactions in a new window.
  constexpr Duration max_open_time = 30s;
  for (const KeyValue& entry : client.read_prefix(std::string(open_window_prefix))) {
    if (client.create_stamp().time < parse_window_time(entry.key) + max_open_time) continue;
    const TransactionResult fence = client.commit_transactions({make_replacement(entry, "")}).front();
    if (fence.is_applied) close_window(client, {entry.key, fence.revision});
  }
}

void prune_commit_windows(LedgerClient& client, WallTime horizon) {
  std::map<WallTime, Transaction> deletions;
  for (const KeyValue& entry : client.read_prefix(std::string(closed_window_prefix))) {
    if (parse_window_time(entry.value) < horizon)
      deletions[parse_window_time(entry.key)] = make_replacement(entry, std::nullopt);
  }
  if (deletions.empty()) return;
  for (const KeyValue& entry : client.read_prefixes(binding_history_prefix, {""}))
    deletions.erase(to_wall_time(parse_ledger_record<provisioning::BindingEvent>(entry).time()));
  std::vector<Transaction> transactions;
  transactions.reserve(deletions.size());
  for (auto& [start_time, deletion] : deletions) transactions.push_back(std::move(deletion));
  client.commit_transactions(transactions);
}

std::map<WallTime, WallTime> read_commit_windows(LedgerClient& client) {
  std::map<WallTime, WallTime> windows;
  for (const KeyValue& entry : client.read_prefix(std::string(open_window_prefix)))
    windows[parse_window_time(entry.key)] = client.create_stamp().time;
  for (const KeyValue& entry : client.read_prefix(std::string(closed_window_prefix)))
    windows[parse_window_time(entry.key)] = parse_window_time(entry.value);
  return windows;
}

}  // namespace stackbond
