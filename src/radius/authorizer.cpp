#include "radius/authorizer.h"

#include <algorithm>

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
  return std::ranges::any_of(response.list_values("Reply-Message"), [](const std::string& message) {
    return message.find("already logged in") != std::string::npos;
  });
}

}  // namespace

void Authorizer::process_subscribers(const BundleRecords& records, TimePoint now) {
  writer_.fence_earlier_writers();
  std::vector<Subscriber> subscribers;
  std::vector<Packet> requests;
  for (const auto& [id, record] : records) {
    if (record.is_removed()) {
      failed_ids_.erase(id);
      rejection_counts_.erase(id);
      schedule_.mark_processed(id, now);
      continue;
    }
    subscribers.push_back({id, record});
    requests.push_back(make_access_request(options_, record.name()));
  }
  std::vector<Answer> answers;
  auto next_subscriber = subscribers.begin();
  for (const std::optional<Packet>& response : exchange_(requests)) {
    const Subscriber& subscriber = *next_subscriber++;
    if (!response) continue;
    if (const std::optional<Duration> delay = defer_rejection(subscriber, *response)) {
      schedule_.mark_processed(subscriber.id, now, *delay);
    } else {
      answers.push_back({subscriber.id, *response, subscriber.record.radius_state().latest_request().arrival_time()});
    }
  }
  for (const Answer& answer : answers) failed_ids_.erase(answer.id);
  failed_ids_.merge(writer_.apply_answers(answers));
  for (const Answer& answer : answers) {
    const bool is_refused = answer.response.code != Code::access_accept || failed_ids_.contains(answer.id);
    schedule_.mark_processed(answer.id, now, is_refused ? refused_subscriber_interval : Duration::max());
  }
  status_.set_problem(
      "answers", failed_ids_.empty() ? "" : "some RADIUS answers cannot be applied; see `stackbondctl radius errors`");
}

// A server also rejects a valid account if a query of its database fails.
std::optional<Duration> Authorizer::defer_rejection(const Subscriber& subscriber, const Packet& response) {
  constexpr int min_rejection_count = 4;
  constexpr Duration confirmation_interval = 3s;
  const auto& [id, record] = subscriber;
  if (response.code != Code::access_accept && !record.is_suspended()) {
    const bool is_at_limit = is_session_limit(response);
    if (is_at_limit && get_online_session_id(record) != 0) {
      rejection_counts_.erase(id);
      return Duration::max();
    }
    // A billing system that has just sent a Disconnect request means the rejection.
    const WallTime request_time = to_wall_time(record.radius_state().latest_request().arrival_time());
    const bool is_requested = !is_at_limit && !record.has_session() && ledger_.create_stamp().time < request_time + 10s;
    if (!is_requested && ++rejection_counts_[id] < min_rejection_count) return confirmation_interval;
  }
  rejection_counts_.erase(id);
  return std::nullopt;
}

}  // namespace stackbond::radius
