#include "ctl/cli/group_view.h"

#include "ctl/cli/provisioning_commands.h"
#include "ledger/bundle_state.h"

namespace stackbond::ctl {

std::string GroupView::get_bundle_state(const ledger::BundleRecord& record) const {
  const BundleState state = classify_bundle(record, find_owner(record) != nullptr);
  if (state == BundleState::active && unreachable_ids.contains(static_cast<ServerId>(record.owner_id())))
    return "unknown";
  return std::string(get_name(state));
}

void GroupView::mark_unreachable_servers(const Json& servers) {
  for (const Json& server : servers) {
    if (server["state"] == "unreachable") unreachable_ids.insert(server["id"].get<ServerId>());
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
  json["state"] = get_bundle_state(subscriber.record);
  json["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  json["epoch"] = subscriber.record.epoch();
  return json;
}

}  // namespace stackbond::ctl
