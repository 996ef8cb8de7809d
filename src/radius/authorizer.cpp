#include "radius/authorizer.h"

#include <algorithm>

#include "provisioning/radius_records.h"

namespace stackbond::radius {
namespace {

// A suspended site starts no session, so only this lets it back in soon after its subscriber has paid.
constexpr Duration refused_subscriber_interval = 60s;

Packet make_access_request(const GroupOptions& options, const std::string& name) {
  Packet request = make_request(Code::access_request, options);
  request.attributes.insert(request.attributes.end(),
                            {{"User-Name", name},
                             {"User-Password", options.password.empty() ? name : options.password},
                             {"Service-Type", "Framed-User"},
                             {"NAS-Port-Type", "Virtual"}});
  return request;
}

// FreeRADIUS gives this reason if the account is valid and has as many sessions as Simultaneous-Use permits.
bool is_session_limit(const Packet& response) {
  return response.code != Code::access_accept &&
         std::ranges::any_of(response.list_values("Reply-Message"), [](const std::string& message) {
           return message.find("already logged in") != std::string::npos;
         });
}

}  // namespace

void Authorizer::start_requests(const BundleRecords& records, TimePoint now) {
  for (const auto& [id, record] : records) {
    if (record.is_removed()) {
      failed_answers_.erase(id);
      rejection_counts_.erase(id);
      limits_.record_answer(id, false);
      schedule_.mark_processed(id, now);
      continue;
    }
    pending_requests_[id] = {{id, record}, now};
    schedule_.mark_pending(id);
    limits_.record_request(id);
    exchange_.start_request(to_underlying(id), make_access_request(options_, record.name()));
  }
}

void Authorizer::process_subscribers(const BundleRecords& records, TimePoint now) {
  // A later call handles the responses that take longer.
  constexpr Duration response_wait_time = 150ms;
  writer_.fence_earlier_writers();
  // During an outage, a batch does not have room for all of them.
  for (const BundleId id : schedule_.get_changed_ids()) limits_.record_request(id);
  start_requests(records, now);
  std::vector<Answer> answers;
  std::set<BundleId> retried_ids;
  const AsyncExchange::Results results = exchange_.collect_results(response_wait_time);
  if (std::ranges::any_of(results, [](const auto& result) { return result.second.has_value(); }))
    limits_.extend_start_delays(schedule_.get_postponed_ids(), now);
  for (const auto& [key, response] : results) {
    const auto [subscriber, start_time] = std::move(pending_requests_.extract(BundleId{key}).mapped());
    if (!response || is_session_limit(*response)) limits_.record_failed_request(subscriber.id, start_time, now);
    if (!response) {
      limits_.record_unanswered_request(now);
      schedule_.mark_unanswered(subscriber.id, now);
    } else if (const std::optional<Duration> delay = defer_rejection(subscriber, *response)) {
      schedule_.mark_processed(subscriber.id, start_time, *delay);
      // Any other rejection is no answer until it is confirmed.
      if (!is_session_limit(*response)) continue;
      limits_.record_answer(subscriber.id, true);
      // No new answer comes during the session.
      if (failed_answers_.contains(subscriber.id)) {
        answers.push_back(failed_answers_.at(subscriber.id));
        retried_ids.insert(subscriber.id);
      }
    } else {
      answers.push_back({subscriber.id, *response, subscriber.record.radius_state().latest_request().arrival_time()});
    }
  }
  schedule_.set_batch_size(exchange_.get_free_capacity());
  const std::set<BundleId> failed_ids = writer_.apply_answers(answers);
  for (const Answer& answer : answers) {
    failed_answers_.erase(answer.id);
    if (failed_ids.contains(answer.id)) failed_answers_[answer.id] = answer;
    if (retried_ids.contains(answer.id)) continue;
    const bool is_refused = answer.response.code != Code::access_accept || failed_ids.contains(answer.id);
    limits_.record_answer(answer.id, is_session_limit(answer.response));
    schedule_.mark_processed(answer.id, now, is_refused ? refused_subscriber_interval : Duration::max());
  }
  stopped_ids_.merge(limits_.take_stopped_ids());
  std::erase_if(stopped_ids_, [&](BundleId id) { return schedule_.mark_urgent(id, now); });
  status_.set_problem("answers", failed_answers_.empty()
                                     ? ""
                                     : "some RADIUS answers cannot be applied; see `stackbondctl radius errors`");
}

// A server also rejects a valid account if a query of its database fails.
std::optional<Duration> Authorizer::defer_rejection(const Subscriber& subscriber, const Packet& response) {
  constexpr int min_rejection_count = 4;
  constexpr Duration confirmation_interval = 3s;
  const auto& [id, record] = subscriber;
  const bool is_at_limit = is_session_limit(response);
  const bool is_online = get_online_session_id(record) != 0;
  if (is_at_limit && (is_online || record.is_suspended() || has_unacknowledged_stop(subscriber))) {
    rejection_counts_.erase(id);
    return is_online && !failed_answers_.contains(id) ? Duration::max() : refused_subscriber_interval;
  }
  // An operator's suspension needs the confirmation too, because an acceptance after a stored rejection ends it.
  if (response.code != Code::access_accept && !record.radius_state().answer().is_suspended()) {
    // A billing system that has just sent a Disconnect request means the rejection.
    const WallTime request_time = to_wall_time(record.radius_state().latest_request().arrival_time());
    const bool is_requested = !is_at_limit && !record.has_session() && ledger_.create_stamp().time < request_time + 10s;
    if (!is_requested && ++rejection_counts_[id] < min_rejection_count) return confirmation_interval;
  }
  rejection_counts_.erase(id);
  return std::nullopt;
}

bool Authorizer::has_unacknowledged_stop(const Subscriber& subscriber) {
  if (options_.accounting_servers.empty()) return false;
  std::vector<std::string> keys{std::string(accounting_origin_key), make_account_key(subscriber.id)};
  for (const BundleId id : schedule_.list_removed_ids(subscriber.record.name())) keys.push_back(make_account_key(id));
  const std::vector<KeyValue> entries = ledger_.read_keys(keys);
  return !parse_ledger_record<AccountingOrigin>(entries.front()).is_acknowledged() ||
         std::any_of(std::next(entries.begin()), entries.end(),
                     [](const KeyValue& entry) { return !parse_ledger_record<Account>(entry).sessions().empty(); });
}

}  // namespace stackbond::radius
