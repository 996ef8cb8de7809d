#include "radius/subscriber_account.h"

#include <algorithm>

#include "provisioning/ledger_client.h"
#include "provisioning/radius_records.h"

namespace stackbond::radius {

bool SubscriberAccount::has_answered_session() const {
  return !std::ranges::all_of(account_.sessions(), &AccountingSession::awaits_answer);
}

const AccountingSession* SubscriberAccount::find_answered_open_session() const {
  const AccountingSession* const session = find_open_session(account_);
  return session != nullptr && !session->awaits_answer() ? session : nullptr;
}

void SubscriberAccount::assign_classes(const Classes& classes, int64_t max_start_time) {
  for (AccountingSession& session : *account_.mutable_sessions()) {
    if (!session.awaits_answer() || session.start_time() > max_start_time) continue;
    *session.mutable_classes() = classes;
    session.clear_awaits_answer();
  }
}

void SubscriberAccount::set_limit_message(const std::optional<std::string>& message) {
  account_.clear_limit_message();
  if (message) account_.set_limit_message(*message);
}

void SubscriberAccount::load_entry(const KeyValue& entry) {
  account_ = parse_ledger_record<Account>(entry);
  stored_value_ = entry.value;
  revision_ = entry.revision;
  upgrade_account(account_);
  may_have_inherited_update_ = !account_.sessions().empty() && account_.sessions(0).is_start_acknowledged();
  had_backup_at_load_ = may_have_inherited_update_ && account_.sessions(0).may_use_backup();
  auto& stops = *account_.mutable_repeated_stops();
  const auto lacks_server = [this](const RepeatedStop& stop) { return !find_server_index(stop.server()); };
  stops.erase(std::remove_if(stops.begin(), stops.end(), lacks_server), stops.end());
}

std::optional<KeyValue> SubscriberAccount::start_write() {
  if (is_writing_) return std::nullopt;
  std::string value = account_.SerializeAsString();
  if (value == stored_value_) return std::nullopt;
  is_writing_ = true;
  stored_value_ = value;
  return KeyValue{make_account_key(id_), std::move(value), revision_};
}

void SubscriberAccount::finish_write(Revision revision) {
  is_writing_ = false;
  revision_ = revision;
}

void SubscriberAccount::schedule_update(TimePoint due_time, Priority priority) {
  next_update_.replace_unless_urgent(due_time, priority);
}

Demand SubscriberAccount::get_update_demand() const { return is_updating_ || is_writing_ ? Demand() : next_update_; }

void SubscriberAccount::start_update() {
  is_updating_ = true;
  next_update_ = {};
}

void SubscriberAccount::finish_update(const ledger::BundleRecord& record, const provisioning::UsageTotals* totals,
                                      bool is_forced, bool splits_session, const ClockReading& clock) {
  is_updating_ = false;
  if (totals != nullptr) {
    schedule_update(clock.time + options_->interim_interval, Priority::periodic);
  } else {
    schedule_update(clock.time + 2 * retry_delay, Priority::retry);
    // The usage that a forced Stop lacks goes to the next session.
    if (!is_forced) return;
  }
  const std::optional<TimePoint> previous_time = std::exchange(update_time_, clock.time);
  update_account(account_, record, totals != nullptr ? *totals : provisioning::UsageTotals(), clock.wall_time,
                 previous_time ? std::optional(clock.time - *previous_time) : std::nullopt, splits_session);
  has_unsent_update_ |= totals != nullptr;
}

Demand SubscriberAccount::get_record_demand() const {
  if (account_.sessions().empty() || account_.sessions(0).awaits_answer()) return {};
  if (retry_time_) return {*retry_time_, Priority::retry};
  if (get_status_type(account_.sessions(0)) != StatusType::interim_update) return {distant_past, Priority::urgent};
  return {has_unsent_update_ ? distant_past : no_deadline, Priority::periodic};
}

Packet SubscriberAccount::start_record(const std::string& name, WallTime now) {
  const AccountingSession& session = account_.sessions(0);
  pending_type_ = get_status_type(session);
  // A Start has no figures.
  has_unsent_update_ = pending_type_ == StatusType::start && session.usage().ByteSizeLong() > 0;
  return make_accounting_request(*options_, id_, name, session, now);
}

bool SubscriberAccount::may_use_backup() const {
  return pending_type_ != StatusType::interim_update || account_.sessions(0).may_use_backup();
}

bool SubscriberAccount::finish_record(const RequestResult& result, TimePoint now) {
  constexpr int max_repeated_stop_count = 16;
  const std::optional<StatusType> type = std::exchange(pending_type_, std::nullopt);
  AccountingSession& session = *account_.mutable_sessions(0);
  ServerSet delayed_servers = type == StatusType::interim_update ? result.timed_out_servers : ServerSet();
  if (may_have_inherited_update_) delayed_servers = result.timed_out_servers | result.silent_servers;
  if (may_have_inherited_update_ && had_backup_at_load_ && result.response)
    delayed_servers |= ServerSet().set().reset(0).reset(result.server_index);
  may_have_inherited_update_ &= !result.response;
  for (size_t index = 0; index < options_->accounting_servers.size(); ++index) {
    if (!delayed_servers[index]) continue;
    const std::string address = options_->accounting_servers[index].to_string();
    if (std::ranges::count(session.delayed_servers(), address) == 0) session.add_delayed_servers(address);
  }
  if (result.needs_backup) {
    session.set_may_use_backup(true);
    has_unsent_update_ = true;
    return false;
  }
  if (result.response && result.server_index == 0) session.clear_may_use_backup();
  if (!result.response) {
    retry_time_ = now + retry_delay;
    ignored_count_ += result.was_ignored ? 1 : 0;
    return false;
  }
  retry_time_.reset();
  ignored_count_ = 0;
  if (type == StatusType::start) session.set_is_start_acknowledged(true);
  if (type != StatusType::stop) return false;
  for (const std::string& address : session.delayed_servers()) {
    if (!find_server_index(address) || account_.repeated_stops_size() >= max_repeated_stop_count) continue;
    RepeatedStop& stop = *account_.add_repeated_stops();
    stop.set_server(address);
    *stop.mutable_session() = session;
  }
  // The last session of a full account may have been kept open.
  if (account_.sessions_size() >= max_unacknowledged_session_count) schedule_update(now, Priority::urgent);
  account_.mutable_sessions()->erase(account_.sessions().begin());
  return true;
}

bool SubscriberAccount::is_ignored() const {
  // Other records also get a response during the attempts at the beginning and at the end of an outage.
  constexpr int min_ignored_count = 3;
  return ignored_count_ >= min_ignored_count;
}

Demand SubscriberAccount::get_repeat_demand() const {
  return {account_.repeated_stops().empty() ? no_deadline : repeat_time_, Priority::retry};
}

std::pair<size_t, Packet> SubscriberAccount::start_repeat(const std::string& name, WallTime now) {
  repeat_time_ = no_deadline;
  repeat_index_ %= account_.repeated_stops_size();
  const RepeatedStop& stop = account_.repeated_stops(repeat_index_);
  return {find_server_index(stop.server()).value(), make_accounting_request(*options_, id_, name, stop.session(), now)};
}

void SubscriberAccount::finish_repeat(const RequestResult& result, TimePoint now) {
  auto& stops = *account_.mutable_repeated_stops();
  // The server's threads may finish the requests of its socket buffer in any order.
  repeat_time_ = now + (result.response ? ServerPool::retransmission_timeout : retry_delay);
  if (!result.response) {
    // A server that never returns must not block the others.
    ++repeat_index_;
  } else if (has_repeat_response_) {
    stops.erase(stops.begin() + repeat_index_);
  }
  has_repeat_response_ = result.response && !has_repeat_response_;
}

std::optional<size_t> SubscriberAccount::find_server_index(const std::string& address) const {
  const std::vector<SocketAddress>& servers = options_->accounting_servers;
  const auto server = std::ranges::find(servers, address, &SocketAddress::to_string);
  return server != servers.end() ? std::optional<size_t>(server - servers.begin()) : std::nullopt;
}

}  // namespace stackbond::radius
