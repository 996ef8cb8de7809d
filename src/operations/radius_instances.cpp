#include "operations/radius_instances.h"

#include "operations/group_view.h"
#include "provisioning/radius_records.h"

namespace stackbond::ctl {

RadiusInstances read_radius_instances(LedgerClient& client) {
  RadiusInstances instances;
  for (const KeyValue& entry : client.read_prefix(std::string(radius::instance_prefix)))
    instances[entry.key.substr(radius::instance_prefix.size())] = parse_ledger_record<radius::InstanceStatus>(entry);
  return instances;
}

Json describe_radius_instances(const RadiusInstances& instances, WallTime now, const GroupClock& clock) {
  Json rows = Json::array();
  for (const auto& [name, status] : instances) {
    Json& row = rows.emplace_back(Json{{"name", name}, {"state", "down"}, {"problems", Json::object()}});
    row.update(to_sorted_json(status.counters()));
    if (std::chrono::abs(now + clock.min_offset - to_wall_time(status.time())) > 3 * radius::status_interval) continue;
    row["state"] = status.is_leader() ? "leader" : "standby";
    row["problems"] = std::map<std::string, std::string>(status.problems().begin(), status.problems().end());
  }
  return rows;
}

}  // namespace stackbond::ctl
