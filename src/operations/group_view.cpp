#include "operations/group_view.h"

#include <absl/time/time.h>

#include "ledger/bundle_state.h"
#include "operations/provisioning_commands.h"

namespace stackbond::ctl {

std::string GroupView::get_bundle_state(BundleId id, const ledger::BundleRecord& record) const {
  const BundleState state = classify_bundle(record, find_owner(record) != nullptr);
  if (state != BundleState::active) return std::string(get_name(state));
  if (unreachable_ids.contains(static_cast<ServerId>(record.owner_id()))) return "unknown";
  return silent_bundle_ids.contains(id) ? "disconnected" : "active";
}

void GroupView::apply_server_responses(const std::vector<OptionalResponse>& responses) {
  auto response = responses.begin();
  for (const auto& [server_id, member] : members) {
    if (member.is_evicted()) continue;
    if (const OptionalResponse& answer = *response++) {
      for (const uint32_t id : answer->server().silent_bundle_ids()) silent_bundle_ids.insert(BundleId{id});
    } else {
      unreachable_ids.insert(server_id);
    }
  }
}

Json describe_log_time(uint32_t log_time) {
  return log_time == 0
             ? Json()
             : Json(absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(log_time), absl::UTCTimeZone()));
}

Json GroupView::get_server_name(uint32_t server_id) const {
  if (server_id == 0) return nullptr;
  const auto member = members.find(static_cast<ServerId>(server_id));
  return member != members.end() ? member->second.name() : std::to_string(server_id);
}

Json GroupView::describe_bundle(const Subscriber& subscriber) const {
  const ledger::MemberRecord* owner = find_owner(subscriber.record);
  Json json = describe_subscriber(subscriber);
  json["routed_prefixes"] = subscriber.record.routed_prefixes();
  json["profile"] = to_nullable(subscriber.record.profile());
  json["labels"] = get_labels(subscriber.record);
  json["state"] = get_bundle_state(subscriber.id, subscriber.record);
  json["restricted"] = subscriber.record.is_restricted();
  json["offline_since"] =
      json["state"] != "active" ? describe_log_time(subscriber.record.site_log().offline_time()) : Json();
  json["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  json["epoch"] = subscriber.record.epoch();
  return json;
}

}  // namespace stackbond::ctl
