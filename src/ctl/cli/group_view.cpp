#include "ctl/cli/group_view.h"

#include <fmt/core.h>

#include <future>

#include "ctl/cli/provisioning_commands.h"
#include "monitoring/management_client.h"

namespace stackbond::ctl {

const ledger::MemberRecord* GroupView::find_owner(const ledger::BundleRecord& record) const {
  const auto entry = members.find(static_cast<ServerId>(record.owner_id()));
  if (entry == members.end()) return nullptr;
  const ledger::MemberRecord& member = entry->second;
  return !member.is_evicted() && member.incarnation() == record.owner_incarnation() ? &member : nullptr;
}

std::string GroupView::get_bundle_state(const ledger::BundleRecord& record) const {
  if (record.is_removed()) return "removed";
  if (find_owner(record) != nullptr) return "active";
  return record.owner_id() != 0 || record.is_resigned() ? "orphaned" : "offline";
}

Json GroupView::describe_bundle(const Subscriber& subscriber) const {
  const ledger::MemberRecord* owner = find_owner(subscriber.record);
  Json json = describe_subscriber(subscriber);
  json["state"] = get_bundle_state(subscriber.record);
  json["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  json["epoch"] = subscriber.record.epoch();
  return json;
}

std::vector<std::optional<management::Response>> query_targets(const Context& context,
                                                               const std::vector<QueryTarget>& targets,
                                                               const std::vector<BundleId>& bundle_ids,
                                                               std::vector<std::string>& warnings) {
  const auto query_target = [&](const QueryTarget& target) {
    const std::optional<SocketAddress> address = SocketAddress::parse(target.address);
    if (!address) throw std::runtime_error(fmt::format(R"(invalid address "{}" in the ledger)", target.address));
    return query_management(*address, context.group_key, bundle_ids, context.query_timeout);
  };
  std::vector<std::future<management::Response>> futures;
  futures.reserve(targets.size());
  for (const QueryTarget& target : targets) futures.push_back(std::async(std::launch::async, query_target, target));
  std::vector<std::optional<management::Response>> responses(targets.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    try {
      responses[index] = futures[index].get();
    } catch (const std::runtime_error& error) {
      warnings.push_back(fmt::format("{} is unreachable: {}", targets[index].name, error.what()));
    }
  }
  return responses;
}

}  // namespace stackbond::ctl
