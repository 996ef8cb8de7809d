#include "radius/accountant.h"

#include "ctl/radius_records.h"
#include "ledger/keys.h"
#include "radius/account.h"
#include "radius/settings.h"

namespace stackbond::radius {
namespace {

// The last packets of a session reach the gateway's totals within this time.
constexpr Duration usage_settling_time = 2s;

KeyValue read_origin_entry(LedgerClient& ledger) {
  return ledger.read_keys({std::string(accounting_origin_key)}).front();
}

}  // namespace

Accountant::Accountant(GroupOptions options, LedgerClient& ledger, Exchange exchange, UsageQuery query_usage)
    : options_(std::move(options)),
      ledger_(ledger),
      exchange_(std::move(exchange)),
      query_usage_(std::move(query_usage)),
      schedule_(options_.interim_interval, usage_settling_time) {
  for (const KeyValue& entry : ledger_.read_prefix(std::string(account_prefix)))
    entries_[BundleId{parse_key_id(entry.key).value_or(0)}] = {parse_ledger_record<Account>(entry), entry.revision};
}

void Accountant::process_subscribers(const BundleRecords& records, TimePoint now) {
  if (!exclude_earlier_usage()) return;
  std::map<BundleId, Account> accounts;
  std::set<BundleId> periodic_ids;
  for (const auto& [id, record] : records) {
    const AccountingSession* const session = find_open_session(entries_[id].account);
    if (session != nullptr && session->bundle_session_id() == get_online_session_id(record)) periodic_ids.insert(id);
  }
  for (const auto& [id, totals] : query_usage_(records, periodic_ids)) {
    entries_[id].name = records.at(id).name();
    update_account(accounts[id] = entries_[id].account, records.at(id), totals, ledger_.create_stamp().time);
  }
  if (!options_.authorization_servers.empty()) copy_classes(accounts);
  for (const BundleId id : store_accounts(accounts)) {
    schedule_.mark_processed(id, now);
    enqueue_subscriber(id);
  }
  if (!announce_origin()) return;
  // A new session needs two requests, because its Start has no figures.
  for (int index = 0; index < 2; ++index) send_requests();
}

// Without this, the first sessions would have all usage since their subscribers were added.
bool Accountant::exclude_earlier_usage() {
  if (origin_entry_.revision == 0) origin_entry_ = read_origin_entry(ledger_);
  if (origin_entry_.revision != 0) return true;
  const BundleRecords records = ledger_.list_bundles();
  const UsageMap totals = query_usage_(records, {});
  if (totals.size() < records.size()) return false;
  std::map<BundleId, Account> accounts;
  for (const auto& [id, usage] : totals) {
    if (usage.ByteSizeLong() > 0) *accounts[id].mutable_assigned_usage() = usage;
  }
  AccountingOrigin origin;
  // A server ends the sessions that began in the second of an Accounting-On or earlier.
  origin.set_time(to_stored_time(ledger_.create_stamp().time - 1s));
  if (store_accounts(accounts).size() == accounts.size())
    ledger_.commit_transactions({make_replacement(origin_entry_, origin.SerializeAsString())});
  origin_entry_ = read_origin_entry(ledger_);
  return origin_entry_.revision != 0;
}

// After a restore, this ends the sessions that the ledger no longer has.
bool Accountant::announce_origin() {
  auto origin = parse_ledger_record<AccountingOrigin>(origin_entry_);
  if (origin.is_acknowledged()) return true;
  Packet request = make_request(Code::accounting_request, options_);
  request.attributes.insert(request.attributes.end(),
                            {{"Acct-Status-Type", "Accounting-On"},
                             {"Acct-Session-Id", fmt::format("0-{:x}", origin.time())},
                             {"Event-Timestamp", std::to_string(Duration(origin.time()) / 1s)}});
  if (!exchange_({request}).front()) return false;
  origin.set_is_acknowledged(true);
  ledger_.commit_transactions({make_replacement(origin_entry_, origin.SerializeAsString())});
  origin_entry_ = read_origin_entry(ledger_);
  return true;
}

// A server may derive a session's identity from Class, so a session keeps the values that it started with.
void Accountant::copy_classes(std::map<BundleId, Account>& accounts) {
  std::vector<std::string> keys;
  std::vector<AccountingSession*> new_sessions;
  for (auto& [id, account] : accounts) {
    for (int index = entries_[id].account.sessions_size(); index < account.sessions_size(); ++index) {
      keys.push_back(make_authorization_key(id));
      new_sessions.push_back(account.mutable_sessions(index));
    }
  }
  auto session = new_sessions.begin();
  for (const KeyValue& entry : ledger_.read_keys(keys))
    *(*session++)->mutable_classes() = parse_ledger_record<Authorization>(entry).classes();
}

std::vector<BundleId> Accountant::store_accounts(const std::map<BundleId, Account>& accounts) {
  std::vector<BundleId> stored_ids;
  std::vector<BundleId> changed_ids;
  std::vector<Transaction> transactions;
  for (const auto& [id, account] : accounts) {
    const Entry& entry = entries_[id];
    if (is_equal(account, entry.account)) {
      stored_ids.push_back(id);
      continue;
    }
    changed_ids.push_back(id);
    transactions.push_back(make_replacement({make_account_key(id), "", entry.revision}, account.SerializeAsString()));
  }
  auto id = changed_ids.begin();
  for (const TransactionResult& result : ledger_.commit_transactions(transactions)) {
    Entry& entry = entries_[*id];
    entry.account = result.is_applied ? accounts.at(*id) : parse_ledger_record<Account>(result.current.front());
    entry.revision = result.is_applied ? result.revision : result.current.front().revision;
    if (result.is_applied) stored_ids.push_back(*id);
    ++id;
  }
  return stored_ids;
}

void Accountant::enqueue_subscriber(BundleId id) {
  Entry& entry = entries_[id];
  if (!entry.account.sessions().empty() && !std::exchange(entry.is_queued, true)) queue_.push_back(id);
}

void Accountant::send_requests() {
  std::vector<BundleId> ids;
  std::vector<Packet> requests;
  for (; !queue_.empty() && ids.size() < max_batch_size; queue_.pop_front()) {
    Entry& entry = entries_[queue_.front()];
    entry.is_queued = false;
    if (entry.account.sessions().empty()) continue;
    ids.push_back(queue_.front());
    requests.push_back(
        make_accounting_request(options_, ids.back(), entry.name, entry.account, ledger_.create_stamp().time));
  }
  std::map<BundleId, Account> accounts;
  auto id = ids.begin();
  for (const std::optional<Packet>& response : exchange_(requests)) {
    if (!response || acknowledge_request(accounts[*id] = entries_[*id].account)) enqueue_subscriber(*id);
    ++id;
  }
  store_accounts(accounts);
}

}  // namespace stackbond::radius
