#include "radius/stored_state.h"

#include "ledger/keys.h"
#include "provisioning/radius_records.h"

namespace stackbond::radius {
namespace {

StoredAccounts read_accounts(LedgerClient& ledger) {
  StoredAccounts accounts{{std::string(accounting_origin_key)}};
  for (KeyValue& entry : ledger.read_prefix(std::string(accounting_prefix))) {
    if (entry.key == accounting_origin_key) {
      accounts.origin_entry = std::move(entry);
    } else if (const auto id = parse_key_id(entry.key)) {
      accounts.entries[BundleId{*id}] = std::move(entry);
    }
  }
  return accounts;
}

void write_entries(LedgerClient& ledger, const std::vector<KeyValue>& entries, const Transaction::Condition& fence) {
  std::vector<Transaction> transactions;
  transactions.reserve(entries.size());
  for (const KeyValue& entry : entries) transactions.push_back(make_fenced_write(entry, fence));
  auto entry = entries.begin();
  for (const TransactionResult& result : ledger.commit_transactions(transactions))
    check_fenced_write(*entry++, fence, result);
}

}  // namespace

StoredState take_over_state(LedgerClient& ledger, const GroupOptions& options) {
  StoredState state;
  while (state.fence.revision == 0) {
    const KeyValue entry = ledger.read_keys({std::string(leader_fence_key)}).front();
    state.fence = {entry.key, ledger.commit_transactions({make_replacement(entry, "")}).front().revision};
  }
  if (!options.authorization_servers.empty()) {
    for (const KeyValue& entry : ledger.read_prefix(std::string(authorization_prefix)))
      state.authorizations[BundleId{parse_key_id(entry.key).value_or(0)}] = parse_ledger_record<Authorization>(entry);
  }
  if (!options.accounting_servers.empty()) {
    if (StoredAccounts accounts = read_accounts(ledger); accounts.origin_entry.revision != 0)
      state.accounts = std::move(accounts);
  }
  return state;
}

std::optional<StoredAccounts> begin_accounting(LedgerClient& ledger, const Transaction::Condition& fence,
                                               const UsageQuery& query_usage, WallTime now) {
  const BundleRecords records = ledger.list_bundles();
  const UsageMap totals = query_usage(ledger, records, {});
  if (totals.size() < records.size()) return std::nullopt;
  // An earlier leader may have written some.
  StoredAccounts accounts = read_accounts(ledger);
  std::vector<KeyValue> entries;
  for (const auto& [id, usage] : totals) {
    Account account;
    *account.mutable_assigned_usage() = usage;
    if (usage.ByteSizeLong() > 0)
      entries.push_back({make_account_key(id), account.SerializeAsString(), accounts.entries[id].revision});
  }
  write_entries(ledger, entries, fence);
  AccountingOrigin origin;
  // A server ends the sessions that began in the second of an Accounting-On or earlier.
  origin.set_time(to_stored_time(now - 1s));
  write_entries(ledger, {{accounts.origin_entry.key, origin.SerializeAsString()}}, fence);
  return read_accounts(ledger);
}

Transaction make_fenced_write(const KeyValue& entry, const Transaction::Condition& fence) {
  return {{{entry.key, entry.revision}, fence}, {{entry.key, entry.value}}};
}

Revision check_fenced_write(const KeyValue& entry, const Transaction::Condition& fence,
                            const TransactionResult& result) {
  if (result.is_applied) return result.revision;
  // The response to an earlier attempt was lost.
  if (result.current.at(1).revision == fence.revision && result.current.front().value == entry.value)
    return result.current.front().revision;
  throw std::runtime_error("another instance has become the leader");
}

}  // namespace stackbond::radius
