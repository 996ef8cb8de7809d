#include "radius/subscriber_session.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "provisioning/radius_records.h"

namespace stackbond::radius {
namespace {

// The last packets of a session reach the gateway's totals within this time.
constexpr Duration usage_settling_time = 2s;
// A suspended site starts no session, so only this interval resumes it soon after its subscriber has paid.
constexpr Duration refused_request_interval = 60s;
// A server also rejects a valid account whenever one query of its database fails.
constexpr int min_rejection_count = 4;
constexpr Duration confirmation_interval = 3s;
// A rejection within this time of a Disconnect-Request is what the billing system means. It covers a failed Stop.
constexpr Duration disconnect_validity = 30s;

// FreeRADIUS gives this reason if the account is valid and has as many sessions as Simultaneous-Use permits.
bool names_session_limit(const std::string& message) { return message.find("already logged in") != std::string::npos; }

}  // namespace

const SubscriberSession::Subscriber* SubscriberSession::find_current() const {
  return current_id_ != BundleId{} ? &subscribers_.at(current_id_) : nullptr;
}

SubscriberSession::Subscriber* SubscriberSession::find_current() {
  return current_id_ != BundleId{} ? &subscribers_.at(current_id_) : nullptr;
}

void SubscriberSession::handle_record(BundleId id, ledger::BundleRecord record, const Authorization& authorization,
                                      bool is_initial) {
  const bool is_new = !subscribers_.contains(id);
  if (is_new) add_subscriber(id, record, authorization);
  Subscriber& subscriber = subscribers_.at(id);
  const ledger::BundleRecord previous = std::exchange(subscriber.record, std::move(record));
  const bool has_session_changed = get_online_session_id(previous) != get_online_session_id(subscriber.record);
  if (is_new) {
    const Priority priority = is_initial ? Priority::periodic : Priority::urgent;
    subscriber.account.schedule_update(context_.time, has_session_changed ? priority : Priority::periodic);
    if (id == current_id_) next_request_ = {context_.time, priority};
    return;
  }
  if (has_session_changed) subscriber.account.schedule_update(context_.time + usage_settling_time, Priority::urgent);
  if (id != current_id_) return;
  if (subscriber.record.is_removed()) {
    current_id_ = {};
    rejections_.reset();
    return context_.controls.set_account(name_, /*exists=*/false, /*is_valid=*/false);
  }
  const RequestStamp& stamp = subscriber.record.radius_state().latest_request();
  const bool is_disconnected =
      stamp.is_disconnect() && stamp.arrival_time() != previous.radius_state().latest_request().arrival_time();
  if (is_disconnected) disconnect_time_ = context_.time;
  if (is_disconnected && rejections_) rejections_->send_time = distant_past;
  // A restriction ends no session, and its record can arrive after the result of its answer.
  if (subscriber.record.radius_state().answer().is_restricted())
    next_request_.due_time = std::min(next_request_.due_time, context_.time + get_request_interval());
  if (!has_session_changed) return;
  invalidate_answer();
  request_answer();
}

void SubscriberSession::add_subscriber(BundleId id, const ledger::BundleRecord& record,
                                       const Authorization& authorization) {
  subscribers_.emplace(id, Subscriber{{}, {context_.options, id}, authorization.classes()});
  if (record.is_removed()) return;
  const SubscriberState state = get_subscriber_state(record, authorization);
  current_id_ = id;
  invalidate_answer();
  rejections_.reset();
  disconnect_time_ = distant_past;
  is_refused_ = state.answer().is_suspended();
  has_answer_error_ = needs_retry_ = !authorization.error().empty();
  context_.controls.set_account(name_, /*exists=*/true, /*is_valid=*/state.has_answer() && !is_refused_);
}

void SubscriberSession::load_account(BundleId id, const KeyValue& entry) {
  Subscriber& subscriber = subscribers_.at(id);
  subscriber.account.load_entry(entry);
  const AccountingSession* const session = find_open_session(subscriber.account.get_account());
  if ((session != nullptr ? session->bundle_session_id() : 0) != get_online_session_id(subscriber.record))
    subscriber.account.schedule_update(context_.time, Priority::urgent);
}

void SubscriberSession::invalidate_answer() {
  has_current_answer_ = needs_split_ = false;
  if (request_) request_->is_current = false;
}

// An offline subscriber is asked about too, because the Stop has ended the lease of its address in the server's pool.
void SubscriberSession::handle_stop_response() {
  const Subscriber* const subscriber = find_current();
  if (subscriber == nullptr || may_exceed_limit()) return;
  if (has_current_answer_ && get_online_session_id(subscriber->record) != 0) return;
  if (rejections_ && rejections_->may_be_limit) rejections_->send_time = distant_past;
  request_answer();
}

void SubscriberSession::request_control() {
  if (request_) return;
  is_control_ = true;
  request_answer();
}

std::vector<std::pair<BundleId, KeyValue>> SubscriberSession::start_writes() {
  std::vector<std::pair<BundleId, KeyValue>> writes;
  for (auto& [id, subscriber] : subscribers_) {
    if (id != current_id_ || has_current_answer_ || context_.options.authorization_servers.empty())
      subscriber.account.assign_classes(subscriber.classes, INT64_MAX);
    if (std::optional<KeyValue> entry = subscriber.account.start_write()) writes.emplace_back(id, *std::move(entry));
  }
  if (request_) request_->may_exceed_limit |= may_exceed_limit();
  return writes;
}

Demand SubscriberSession::get_demand(Function function) const {
  switch (function) {
    case Function::authorization:
      if (request_ || find_current() == nullptr || context_.options.authorization_servers.empty()) return {};
      if (!find_waiting_time()) return next_request_;
      return {next_request_.due_time,
              next_request_.priority == Priority::retry ? Priority::awaited_retry : Priority::urgent};
    case Function::usage:
      return context_.has_accounts ? select_earliest(&SubscriberAccount::get_update_demand).second : Demand();
    case Function::accounting:
      return select_record().second;
    case Function::repeated_stop:
      return repeat_id_ ? Demand() : select_earliest(&SubscriberAccount::get_repeat_demand).second;
  }
  return {};
}

Duration SubscriberSession::get_request_interval() const {
  const Duration interval = context_.options.authorization_interval;
  const Subscriber* const subscriber = find_current();
  const bool is_restricted = subscriber != nullptr && subscriber->record.radius_state().answer().is_restricted();
  return is_refused_ || is_restricted || needs_retry_ || rejections_ ? std::min(interval, refused_request_interval)
                                                                     : interval;
}

bool SubscriberSession::may_exceed_limit() const {
  if (context_.options.accounting_servers.empty()) return false;
  return !context_.is_accounting_on || std::ranges::any_of(subscribers_, [](const auto& entry) {
    return entry.second.account.has_answered_session();
  });
}

// A suspension waits for a silent accounting server only if this very rejection is known to mean the session limit.
bool SubscriberSession::needs_stop(bool may_be_limit, const std::string& message) const {
  const Account& account = find_current()->account.get_account();
  const bool is_stalled = context_.is_accounting_stalled || std::ranges::any_of(subscribers_, [](const auto& entry) {
                            return entry.second.account.has_failed_record();
                          });
  return may_be_limit && (!is_stalled || (account.has_limit_message() && account.limit_message() == message));
}

bool SubscriberSession::may_confirm_rejection(ServerSet working_servers) const {
  if (needs_stop(may_exceed_limit(), rejections_->message)) return false;
  return rejections_->confirmed_count == 0 || working_servers.any();
}

std::optional<Packet> SubscriberSession::start_access_request() {
  const TimePoint now = context_.time;
  ServerSet working_servers;
  if (rejections_) {
    working_servers = context_.controls.list_working_servers(name_, rejections_->receive_time);
    const Duration elapsed_time = now - rejections_->send_time;
    const bool is_useful =
        is_control_ || elapsed_time >= get_request_interval() || may_confirm_rejection(working_servers);
    if (elapsed_time < confirmation_interval || !is_useful) {
      if (rejections_->confirmed_count > 0 && working_servers.none()) context_.controls.request_control(name_, now);
      next_request_ = {now + confirmation_interval - elapsed_time % confirmation_interval, Priority::retry};
      return std::nullopt;
    }
  }
  const Subscriber& subscriber = *find_current();
  const auto& sessions = subscriber.account.get_account().sessions();
  const AccountingSession* const open_session = subscriber.account.find_answered_open_session();
  request_ = {.id = current_id_,
              .send_time = now,
              .session_start_time = sessions.empty() ? 0 : sessions.rbegin()->start_time(),
              .coa_arrival_time = subscriber.record.radius_state().latest_request().arrival_time(),
              .may_exceed_limit = may_exceed_limit(),
              .follows_start = open_session != nullptr && open_session->is_start_acknowledged(),
              .working_servers = working_servers};
  next_request_ = {};
  is_control_ = false;
  return make_access_request(context_.options, current_id_, name_);
}

std::optional<Answer> SubscriberSession::finish_access_request(const RequestResult& result) {
  if (request_->id == current_id_) {
    Subscriber& subscriber = *find_current();
    if (!result.response) {
      // The account may be opened again during an outage, so its earlier rejections confirm no later one.
      if (rejections_) rejections_->confirmed_count = 0;
      next_request_ = {context_.time + 2 * SubscriberAccount::retry_delay, Priority::retry};
    } else if (result.response->code == Code::access_accept) {
      handle_acceptance(subscriber, result.server_index);
      return Answer{current_id_, *result.response, request_->coa_arrival_time};
    } else if (handle_rejection(subscriber, result)) {
      return Answer{current_id_, *result.response, request_->coa_arrival_time};
    }
  }
  request_.reset();
  return std::nullopt;
}

void SubscriberSession::handle_acceptance(Subscriber& subscriber, size_t server_index) {
  context_.controls.record_acceptance(name_, server_index, request_->send_time);
  const std::optional<Rejections> rejections = std::exchange(rejections_, std::nullopt);
  if (request_->follows_start && subscriber.account.find_answered_open_session() != nullptr) {
    subscriber.account.set_limit_message(std::nullopt);
  } else if (rejections && rejections->may_be_limit && !request_->may_exceed_limit) {
    subscriber.account.set_limit_message(rejections->message);
  }
  needs_split_ = false;
  if (request_->send_time >= disconnect_time_) disconnect_time_ = distant_past;
}

// A challenge counts as a rejection (RFC 2865, section 4.4).
bool SubscriberSession::handle_rejection(Subscriber& subscriber, const RequestResult& result) {
  const std::string message = absl::StrJoin(result.response->list_values("Reply-Message"), "").substr(0, UINT8_MAX);
  const bool is_limit = names_session_limit(message);
  if (is_limit) {
    context_.controls.record_acceptance(name_, result.server_index, request_->send_time);
  } else {
    context_.controls.record_rejection(name_);
  }
  if (request_->may_exceed_limit && (is_limit || is_refused_)) {
    // Nothing needs a confirmation, so the session lasts until its settings are due.
    rejections_.reset();
    next_request_.replace_unless_urgent(context_.time + get_request_interval(), Priority::periodic);
    request_split(subscriber, is_refused_ ? context_.options.authorization_interval : get_request_interval());
    return false;
  }
  if (is_refused_) return true;
  if (!confirm_rejection(subscriber, result.server_index, message)) return false;
  rejections_.reset();
  // A server may store a Stop long after its response. After a stored rejection, an acceptance would end a suspension
  // by the operator.
  if (!is_limit || (get_online_session_id(subscriber.record) == 0 && !subscriber.record.is_suspended())) return true;
  settle_request();
  return false;
}

bool SubscriberSession::confirm_rejection(Subscriber& subscriber, size_t server_index, const std::string& message) {
  const TimePoint now = context_.time;
  if (!rejections_) rejections_ = {.first_time = now};
  rejections_->send_time = request_->send_time;
  rejections_->receive_time = now;
  rejections_->message = message;
  rejections_->may_be_limit &= request_->may_exceed_limit;
  has_current_answer_ = false;
  if (request_->may_exceed_limit) request_split(subscriber, {});
  // The Stop was acknowledged while the request was pending.
  if (request_->may_exceed_limit && !may_exceed_limit()) {
    rejections_->send_time = distant_past;
    request_answer();
    return false;
  }
  next_request_ = {request_->send_time + confirmation_interval, Priority::retry};
  if (needs_stop(request_->may_exceed_limit, message)) return false;
  const Account& account = subscriber.account.get_account();
  const bool resembles_limit =
      names_session_limit(message) || (account.has_limit_message() && account.limit_message() == message);
  if (!resembles_limit && request_->send_time >= disconnect_time_ && now < disconnect_time_ + disconnect_validity)
    return true;
  if (rejections_->confirmed_count == 0 || request_->working_servers[server_index] || names_session_limit(message))
    ++rejections_->confirmed_count;
  if (rejections_->confirmed_count >= min_rejection_count) return true;
  context_.controls.request_control(name_, now);
  return false;
}

void SubscriberSession::request_split(Subscriber& subscriber, Duration min_age) {
  const AccountingSession* const session = subscriber.account.find_answered_open_session();
  if (session == nullptr) return;
  const Duration age = context_.wall_time - to_wall_time(session->start_time() + session->clock_offset());
  if (age < min_age && min_age > Duration{}) {
    const Duration delay = std::min(min_age - age, get_request_interval());
    return next_request_.replace_unless_urgent(context_.time + delay, Priority::periodic);
  }
  needs_split_ = true;
  subscriber.account.schedule_update(context_.time, Priority::urgent);
}

void SubscriberSession::finish_answer(const AnswerResult& result) {
  subscribers_.at(request_->id).classes = result.classes;
  if (request_->id == current_id_) {
    is_refused_ = result.is_refused;
    has_answer_error_ = result.has_error;
    needs_retry_ = result.needs_retry;
    context_.controls.set_account(name_, /*exists=*/true, result.is_accepted);
    settle_request();
  }
  request_.reset();
}

void SubscriberSession::settle_request() {
  Subscriber& subscriber = *find_current();
  subscriber.account.assign_classes(subscriber.classes, request_->session_start_time);
  has_current_answer_ = request_->is_current;
  if (!has_current_answer_) return request_answer();
  // A Stop that was acknowledged meanwhile needs no request if the site is online, because its Start follows.
  if (get_online_session_id(subscriber.record) != 0) next_request_ = {};
  next_request_.replace_unless_urgent(context_.time + get_request_interval(), Priority::periodic);
}

void SubscriberSession::start_updates(BundleRecords& records, std::set<BundleId>& periodic_ids) {
  for (auto& [id, subscriber] : subscribers_) {
    const Demand demand = subscriber.account.get_update_demand();
    if (demand.due_time > context_.time) continue;
    subscriber.account.start_update();
    records[id] = subscriber.record;
    const AccountingSession* const session = find_open_session(subscriber.account.get_account());
    if (session != nullptr && session->bundle_session_id() == get_online_session_id(subscriber.record) && !needs_split_)
      periodic_ids.insert(id);
  }
}

void SubscriberSession::finish_update(BundleId id, const ledger::BundleRecord& record,
                                      const provisioning::UsageTotals* totals) {
  SubscriberAccount& account = subscribers_.at(id).account;
  const bool has_session = account.find_answered_open_session() != nullptr;
  const bool splits_session = id == current_id_ && needs_split_ && has_session;
  // No answer waits for a gateway.
  const bool is_forced = has_session && find_current() != nullptr && (id != current_id_ || splits_session);
  account.finish_update(record, totals, is_forced, splits_session, context_);
  if (splits_session && account.find_answered_open_session() == nullptr) invalidate_answer();
}

std::pair<BundleId, Demand> SubscriberSession::select_earliest(Demand (SubscriberAccount::*read_demand)() const) const {
  std::pair<BundleId, Demand> selection;
  for (const auto& [id, subscriber] : subscribers_) {
    const Demand demand = (subscriber.account.*read_demand)();
    if (demand.due_time < selection.second.due_time) selection = {id, demand};
  }
  return selection;
}

std::pair<BundleId, Demand> SubscriberSession::select_record() const {
  std::pair<BundleId, Demand> selection;
  const auto is_writing = [](const auto& entry) { return entry.second.account.is_writing(); };
  if (record_id_ || !context_.is_accounting_on || std::ranges::any_of(subscribers_, is_writing)) return selection;
  for (const auto& [id, subscriber] : subscribers_) {
    const Demand demand = subscriber.account.get_record_demand();
    if (demand.due_time < selection.second.due_time) selection = {id, demand};
    // A server may ignore the records of a removed subscriber forever.
    if (!subscriber.account.get_account().sessions().empty() && !subscriber.account.is_ignored()) break;
  }
  return selection;
}

Packet SubscriberSession::start_record() {
  record_id_ = select_record().first;
  return subscribers_.at(*record_id_).account.start_record(name_, context_.wall_time);
}

void SubscriberSession::finish_record(const RequestResult& result) {
  const BundleId id = std::exchange(record_id_, std::nullopt).value();
  if (subscribers_.at(id).account.finish_record(result, context_.time)) handle_stop_response();
}

std::pair<size_t, Packet> SubscriberSession::start_repeat() {
  repeat_id_ = select_earliest(&SubscriberAccount::get_repeat_demand).first;
  return subscribers_.at(*repeat_id_).account.start_repeat(name_, context_.wall_time);
}

void SubscriberSession::finish_repeat(const RequestResult& result) {
  subscribers_.at(std::exchange(repeat_id_, std::nullopt).value()).account.finish_repeat(result, context_.time);
}

std::optional<TimePoint> SubscriberSession::find_rejection_time() const {
  return rejections_ ? std::optional(rejections_->first_time) : std::nullopt;
}

std::optional<WallTime> SubscriberSession::find_waiting_time() const {
  if (find_current() == nullptr) return std::nullopt;
  const auto& sessions = find_current()->account.get_account().sessions();
  const auto session = std::ranges::find_if(sessions, &AccountingSession::awaits_answer);
  if (session == sessions.end()) return std::nullopt;
  return to_wall_time(session->start_time() + session->clock_offset());
}

}  // namespace stackbond::radius
