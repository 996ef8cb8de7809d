#include "radius/accountant.h"

#include <algorithm>

#include "ledger/keys.h"
#include "provisioning/radius_records.h"
#include "radius/account.h"
#include "radius/settings.h"

namespace stackbond::radius {
namespace {

// The last packets of a session reach the gateway's totals within this time.
constexpr Duration usage_settling_time = 2s;
// A later call of process_subscribers() handles the responses that take longer.
constexpr Duration exchange_wait_time = 75ms;
constexpr Duration record_retry_delay = 1s;
// The maximum time for which a Start waits for the subscriber's first answer. It covers three silent servers.
constexpr Duration class_timeout = 20s;
// The maximum of Entry::predecessor_wait_time. A server may ignore a removed subscriber's records forever.
constexpr Duration predecessor_timeout = 30s;
// The maximum of Entry::total_predecessor_wait_time, for a group in which no other record is due.
constexpr Duration total_predecessor_timeout = 1200s;

KeyValue read_origin_entry(LedgerClient& ledger) {
  return ledger.read_keys({std::string(accounting_origin_key)}).front();
}

// After a restore, this request ends the sessions that the ledger no longer has.
Packet make_accounting_on(const GroupOptions& options, const KeyValue& origin_entry) {
  const int64_t time = parse_ledger_record<AccountingOrigin>(origin_entry).time();
  Packet request = make_request(Code::accounting_request, options);
  request.attributes.insert(request.attributes.end(), {{"Acct-Status-Type", "Accounting-On"},
                                                       {"Acct-Session-Id", fmt::format("0-{:x}", time)},
                                                       {"Event-Timestamp", std::to_string(Duration(time) / 1s)}});
  return request;
}

void assign_classes(const Authorization& authorization, AccountingSession& session) {
  // A rejection has no Class, and must not remove that of the session's Access-Accept.
  if (!authorization.classes().empty() || !authorization.answer().is_suspended())
    *session.mutable_classes() = authorization.classes();
}

}  // namespace

Accountant::Accountant(GroupOptions options, LedgerClient& ledger, AsyncExchange& exchange, UsageQuery query_usage,
                       SessionLimits& limits)
    : options_(std::move(options)),
      ledger_(ledger),
      exchange_(exchange),
      query_usage_(std::move(query_usage)),
      limits_(limits),
      schedule_(options_.interim_interval, usage_settling_time) {
  for (const KeyValue& entry : ledger_.read_prefix(std::string(account_prefix)))
    set_account(BundleId{parse_key_id(entry.key).value_or(0)}, parse_ledger_record<Account>(entry), entry.revision);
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
    Entry& entry = entries_[id];
    entry.name = records.at(id).name();
    const std::optional<TimePoint> previous_time = std::exchange(entry.update_time, now);
    update_account(accounts[id] = entry.account, records.at(id), totals, ledger_.create_stamp().time,
                   previous_time ? std::optional(now - *previous_time) : std::nullopt);
  }
  copy_classes(accounts, now);
  for (const BundleId id : store_accounts(accounts)) {
    const bool is_class_pending =
        std::ranges::any_of(entries_[id].account.sessions(), &AccountingSession::is_class_pending);
    schedule_.mark_processed(id, now, is_class_pending ? 1s : Duration::max());
    enqueue_subscriber(id);
  }
  // A new session needs two requests, because its Start has no figures.
  for (int index = 0; index < 2; ++index) {
    start_requests(now);
    handle_results(exchange_.collect_results(exchange_wait_time), now);
  }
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

bool Accountant::is_origin_acknowledged() const {
  return parse_ledger_record<AccountingOrigin>(origin_entry_).is_acknowledged();
}

// A server may derive a session's identity from Class, so a session keeps the values of its Start.
void Accountant::copy_classes(std::map<BundleId, Account>& accounts, TimePoint now) {
  std::vector<std::string> keys;
  std::vector<AccountingSession*> sessions;
  for (auto& [id, account] : accounts) {
    for (int index = 0; index < account.sessions_size(); ++index) {
      AccountingSession& session = *account.mutable_sessions(index);
      // A leader of an earlier release sends the Start regardless of is_class_pending.
      if (session.is_start_acknowledged() || options_.authorization_servers.empty()) {
        session.clear_is_class_pending();
        session.clear_is_answer_pending();
        continue;
      }
      if (index < entries_[id].account.sessions_size() && !session.is_class_pending()) continue;
      keys.push_back(make_authorization_key(id));
      sessions.push_back(&session);
      // This precedes the read, because the Authorizer stores an answer before it permits the Start.
      session.set_is_answer_pending(limits_.needs_answer(id));
      session.set_is_class_pending(!limits_.may_send_start(id, now, session.terminate_cause() != 0));
    }
  }
  const int64_t wall_time = to_stored_time(ledger_.create_stamp().time);
  auto next_session = sessions.begin();
  for (const KeyValue& entry : ledger_.read_keys(keys)) {
    AccountingSession& session = **next_session++;
    assign_classes(parse_ledger_record<Authorization>(entry), session);
    if (entry.revision == 0 && std::chrono::abs(Duration(wall_time - session.start_time())) < class_timeout)
      session.set_is_class_pending(true);
  }
}

void Accountant::refresh_classes(const std::vector<BundleId>& sending_ids) {
  std::map<BundleId, Account> accounts;
  std::vector<std::string> keys;
  std::vector<AccountingSession*> sessions;
  const auto select_session = [&](BundleId id, AccountingSession& session) {
    if (session.is_start_acknowledged() || options_.authorization_servers.empty()) return;
    keys.push_back(make_authorization_key(id));
    sessions.push_back(&session);
  };
  const auto select_answered_sessions = [&](BundleId id) {
    Account& account = accounts[id] = entries_[id].account;
    if (limits_.needs_answer(id)) return;
    for (AccountingSession& session : *account.mutable_sessions()) {
      if (session.is_answer_pending()) select_session(id, session);
      session.clear_is_answer_pending();
    }
  };
  for (const BundleId id : sending_ids) {
    const bool is_start_unsent = entries_[id].is_start_unsent;
    if (!is_start_unsent && !unanswered_ids_.contains(id)) continue;
    select_answered_sessions(id);
    AccountingSession& session = *accounts[id].mutable_sessions(0);
    const bool is_current =
        session.terminate_cause() == 0 && session.bundle_session_id() == schedule_.get_session_id(id);
    if (is_current && (is_start_unsent || session.is_answer_pending())) select_session(id, session);
    if (!session.is_class_pending()) session.clear_is_answer_pending();
  }
  for (const BundleId id : unanswered_ids_) {
    if (accounts.size() >= max_batch_size) break;
    if (!accounts.contains(id) && !limits_.needs_answer(id)) select_answered_sessions(id);
  }
  auto next_session = sessions.begin();
  for (const KeyValue& entry : ledger_.read_keys(keys))
    assign_classes(parse_ledger_record<Authorization>(entry), **next_session++);
  store_accounts(accounts);
}

void Accountant::set_account(BundleId id, Account account, Revision revision) {
  if (std::ranges::any_of(account.sessions(), &AccountingSession::is_answer_pending)) {
    unanswered_ids_.insert(id);
  } else {
    unanswered_ids_.erase(id);
  }
  entries_[id].account = std::move(account);
  entries_[id].revision = revision;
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
    const auto& sessions = accounts.at(*id).sessions();
    if (!result.is_applied || sessions.empty()) {
      entry.is_start_unsent = false;
    } else if (entry.account.sessions().empty() || entry.account.sessions(0).start_time() != sessions[0].start_time()) {
      entry.is_start_unsent = true;
    }
    if (result.is_applied) {
      set_account(*id, accounts.at(*id), result.revision);
      stored_ids.push_back(*id);
    } else {
      set_account(*id, parse_ledger_record<Account>(result.current.front()), result.current.front().revision);
    }
    if (!result.is_applied && !is_equal(entry.account, accounts.at(*id))) entry.update_time.reset();
    ++id;
  }
  return stored_ids;
}

void Accountant::enqueue_subscriber(BundleId id) {
  Entry& entry = entries_[id];
  if (!entry.account.sessions().empty() && !std::exchange(entry.is_queued, true)) queue_.push_back(id);
}

void Accountant::start_requests(TimePoint now) {
  if (!is_origin_acknowledged()) {
    if (now < origin_send_time_) return;
    origin_send_time_ = no_deadline;
    return exchange_.start_request(0, make_accounting_on(options_, origin_entry_));
  }
  const size_t capacity = std::min(exchange_.get_free_capacity(), max_batch_size);
  std::vector<BundleId> ids;
  // Retries get a quarter of the capacity, and what the other records leave.
  const size_t retry_capacity = capacity - std::min(queue_.size(), capacity - capacity / 4);
  // A Start that waits uses no capacity.
  std::vector<BundleId> deferred_ids;
  const auto select_subscriber = [&](BundleId id) { (defer_start(id, now) ? deferred_ids : ids).push_back(id); };
  for (; ids.size() < retry_capacity && !retry_queue_.empty() && retry_queue_.front().first <= now;
       retry_queue_.pop_front())
    select_subscriber(retry_queue_.front().second);
  for (; ids.size() < capacity && !queue_.empty(); queue_.pop_front()) select_subscriber(queue_.front());
  queue_.insert(queue_.end(), deferred_ids.begin(), deferred_ids.end());
  // This follows defer_start(), because the Authorizer stores an answer before it permits the Start.
  refresh_classes(ids);
  for (const BundleId id : ids) start_request(id);
}

bool Accountant::defer_start(BundleId id, TimePoint now) {
  Entry& entry = entries_[id];
  if (entry.account.sessions().empty()) return false;
  const AccountingSession& session = entry.account.sessions(0);
  if (session.is_start_acknowledged() || session.is_class_pending()) return false;
  if (std::exchange(entry.delayed_start_time, session.start_time()) != session.start_time())
    limits_.delay_start_until_answer(id, now);
  limits_.delay_start_during_outage(id, now);
  const std::optional<TimePoint> previous_time = std::exchange(entry.predecessor_check_time, std::nullopt);
  if (!limits_.may_send_start(id, now, session.terminate_cause() != 0)) return true;
  if (!defer_start_for_predecessor(id, now - previous_time.value_or(now))) return false;
  entry.predecessor_check_time = now;
  return true;
}

// A server counts sessions by User-Name.
bool Accountant::defer_start_for_predecessor(BundleId id, Duration elapsed_time) {
  Entry& entry = entries_[id];
  std::set<BundleId> removed_ids = schedule_.list_removed_ids(entry.name);
  std::erase_if(removed_ids, [&](BundleId removed_id) {
    return removed_id >= id || !entries_.contains(removed_id) || !entries_.at(removed_id).is_queued;
  });
  if (removed_ids.empty()) return false;
  if (!entry.initial_response_count) entry.initial_response_count = response_count_;
  // Only a response to another record distinguishes this from an outage, in which the predecessor's record is the
  // probe.
  const bool is_ignored =
      entry.initial_response_count != response_count_ &&
      std::ranges::any_of(removed_ids, [&](BundleId removed_id) { return sent_sessions_.contains(removed_id); });
  // A Start that has its answer loses nothing if it arrives first.
  if (is_ignored || !limits_.needs_answer(id)) entry.predecessor_wait_time += elapsed_time;
  entry.total_predecessor_wait_time += elapsed_time;
  return entry.predecessor_wait_time < predecessor_timeout &&
         entry.total_predecessor_wait_time < total_predecessor_timeout;
}

void Accountant::start_request(BundleId id) {
  Entry& entry = entries_[id];
  if (entry.account.sessions().empty() || entry.account.sessions(0).is_class_pending()) {
    entry.is_queued = false;
    return;
  }
  // The write of refresh_classes() has failed, so another leader could still change the Class.
  if (entry.account.sessions(0).is_answer_pending()) return queue_.push_back(id);
  entry.is_start_unsent = false;
  sent_sessions_[id] = entry.account.sessions(0);
  exchange_.start_request(
      to_underlying(id), make_accounting_request(options_, id, entry.name, entry.account, ledger_.create_stamp().time));
}

void Accountant::handle_results(const AsyncExchange::Results& results, TimePoint now) {
  if (results.contains(0)) {
    origin_send_time_ = now + record_retry_delay;
    limits_.record_accounting_result(BundleId{}, results.at(0).has_value(), now);
    if (!results.at(0)) return;
    auto origin = parse_ledger_record<AccountingOrigin>(origin_entry_);
    origin.set_is_acknowledged(true);
    ledger_.commit_transactions({make_replacement(origin_entry_, origin.SerializeAsString())});
    origin_entry_ = read_origin_entry(ledger_);
    return;
  }
  std::map<BundleId, Account> accounts;
  for (const auto& [key, response] : results) {
    const BundleId id{key};
    const AccountingSession session = std::move(sent_sessions_.extract(id).mapped());
    limits_.record_accounting_result(id, response.has_value(), now);
    if (!response) {
      if (session.is_start_acknowledged()) {
        limits_.postpone_probe(id, now);
      } else {
        // The Start was a probe during an outage, so it waits again.
        entries_[id].predecessor_wait_time = {};
        entries_[id].total_predecessor_wait_time = {};
        entries_[id].initial_response_count.reset();
      }
      retry_queue_.emplace_back(now + record_retry_delay, id);
      continue;
    }
    ++response_count_;
    entries_[id].is_queued = false;
    Account& account = accounts[id] = entries_[id].account;
    // Its Start has not been sent, because that follows this record's acknowledgement.
    const bool is_open_session_next = account.sessions_size() == 2 && find_open_session(account) != nullptr &&
                                      account.sessions(0).start_time() == session.start_time();
    const bool was_full = account.sessions_size() >= max_unacknowledged_session_count;
    if (acknowledge_request(account, session)) enqueue_subscriber(id);
    if (!session.is_start_acknowledged()) limits_.record_start(id);
    if (!session.is_start_acknowledged() || session.terminate_cause() == 0) continue;
    // The site's current session may have been merged into the last one.
    if (was_full) schedule_.mark_urgent(id, now);
    // A server counts sessions by User-Name, so this Stop may end the limit of a subscriber that was added again.
    const BundleId latest_id = schedule_.find_latest_id(entries_[id].name).value_or(id);
    if (latest_id != id) limits_.record_stop(latest_id, now);
    if (!limits_.record_stop(id, now) || !is_open_session_next) continue;
    account.mutable_sessions(0)->set_is_class_pending(true);
    schedule_.mark_urgent(id, now);
  }
  store_accounts(accounts);
}

}  // namespace stackbond::radius
