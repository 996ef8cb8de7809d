#include "radius/authorizer.h"

#include "ctl/radius_records.h"
#include "radius/settings.h"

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

// A challenge counts as a rejection (RFC 2865, section 4.4). A rejected subscriber keeps its other settings.
Settings parse_answer(const Packet& response, const Settings& previous_answer) {
  const bool is_accepted = response.code == Code::access_accept;
  Settings answer = is_accepted ? parse_settings(response) : previous_answer;
  answer.set_is_suspended(!is_accepted);
  return answer;
}

}  // namespace

void commit_authorizations(LedgerClient& ledger, std::vector<SubscriberChange> changes,
                           const std::vector<Transaction>& writes) {
  for (size_t index = 0; index < changes.size(); ++index) changes[index].additional_writes = writes[index].writes;
  apply_changes(ledger, changes);
  // These apply only where the subscriber had the settings already, so that nothing has been written.
  ledger.commit_transactions(writes);
}

void Authorizer::process_subscribers(const BundleRecords& records, TimePoint now) {
  std::vector<Subscriber> subscribers;
  std::vector<Packet> requests;
  std::vector<std::string> keys;
  for (const auto& [id, record] : records) {
    if (record.is_removed()) {
      failed_ids_.erase(id);
      schedule_.mark_processed(id, now);
      continue;
    }
    subscribers.push_back({id, record});
    requests.push_back(make_access_request(options_, record.name()));
    keys.push_back(make_authorization_key(id));
  }
  const std::vector<std::optional<Packet>> responses = exchange_(requests);
  const bool has_response = std::ranges::any_of(responses, &std::optional<Packet>::has_value);
  const std::vector<KeyValue> entries = has_response ? ledger_.read_keys(keys) : std::vector<KeyValue>();
  std::vector<Update> updates;
  for (size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index]) continue;
    if (auto update = plan_update(subscribers[index], entries[index], *responses[index]))
      updates.push_back(std::move(*update));
  }
  apply_updates(updates);
  for (size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index]) continue;
    const BundleId id = subscribers[index].id;
    const bool is_refused = responses[index]->code != Code::access_accept || failed_ids_.contains(id);
    schedule_.mark_processed(id, now, is_refused ? refused_subscriber_interval : Duration::max());
  }
  status_.set_problem(
      "answers", failed_ids_.empty() ? "" : "some RADIUS answers cannot be applied; see `stackbondctl radius errors`");
}

std::optional<Authorizer::Update> Authorizer::plan_update(const Subscriber& subscriber, const KeyValue& entry,
                                                          const Packet& response) {
  failed_ids_.erase(subscriber.id);
  const auto stored = parse_ledger_record<Authorization>(entry);
  Update update{subscriber.id, entry, stored, {.name = subscriber.record.name()}};
  Authorization& authorization = update.authorization;
  try {
    *authorization.mutable_answer() = parse_answer(response, stored.answer());
  } catch (const std::invalid_argument& error) {
    store_error(subscriber.id, entry, error.what());
    return std::nullopt;
  }
  const Settings& answer = authorization.answer();
  const std::vector<std::string> classes = response.list_values("Class");
  authorization.mutable_classes()->Assign(classes.begin(), classes.end());
  authorization.clear_error();
  const bool is_new_answer = !is_equal(answer, stored.answer());
  const bool has_coa_expired =
      stored.has_coa_settings() && stored.coa_session_id() != get_online_session_id(subscriber.record);
  if (is_new_answer) authorization.set_answer_time(to_stored_time(ledger_.create_stamp().time));
  if (answer.is_suspended()) {
    // No conflict over an address may prevent a suspension, so it changes nothing else.
    if (is_new_answer) update.change.is_suspended = true;
  } else if (is_new_answer || has_coa_expired) {
    update.change = make_change(update.change.name, merge_settings(stored.answer(), stored.coa_settings()), answer);
    authorization.clear_coa_settings();
    authorization.clear_coa_session_id();
  }
  return is_equal(authorization, stored) ? std::nullopt : std::optional(std::move(update));
}

// apply_changes() refuses all changes if one is invalid, so a bisection isolates that one.
void Authorizer::apply_updates(std::span<const Update> updates) {
  if (updates.empty()) return;
  std::vector<SubscriberChange> changes;
  std::vector<Transaction> writes;
  for (const Update& update : updates) {
    changes.push_back(update.change);
    writes.push_back(make_replacement(update.entry, update.authorization.SerializeAsString()));
  }
  try {
    commit_authorizations(ledger_, std::move(changes), writes);
  } catch (const LedgerTimeout&) {
    throw;
  } catch (const std::exception& error) {
    if (updates.size() == 1) return store_error(updates.front().id, updates.front().entry, error.what());
    apply_updates(updates.first(updates.size() / 2));
    apply_updates(updates.subspan(updates.size() / 2));
  }
}

void Authorizer::store_error(BundleId id, const KeyValue& entry, const std::string& error) {
  failed_ids_.insert(id);
  auto authorization = parse_ledger_record<Authorization>(entry);
  if (authorization.error() == error) return;
  spdlog::warn("cannot apply a RADIUS answer: subscriber={} cause={}", to_underlying(id), error);
  authorization.set_error(error);
  ledger_.commit_transactions({make_replacement(entry, authorization.SerializeAsString())});
}

}  // namespace stackbond::radius
