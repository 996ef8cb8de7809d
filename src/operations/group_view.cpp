#include "operations/group_view.h"

#include "ledger/bundle_state.h"
#include "operations/provisioning_commands.h"

namespace stackbond::ctl {

std::string GroupView::get_bundle_state(const Subscriber& subscriber) const {
  const BundleState state = classify_bundle(subscriber.record, find_owner(subscriber.record) != nullptr);
  if (state != BundleState::active) return std::string(get_name(state));
  if (unreachable_ids.contains(static_cast<ServerId>(subscriber.record.owner_id()))) return "unknown";
  return silent_bundle_ids.contains(subscriber.id) ? "disconnected" : "active";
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
  json["state"] = get_bundle_state(subscriber);
  json["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  json["epoch"] = subscriber.record.epoch();
  return json;
}

}  // namespace stackbond::ctl
