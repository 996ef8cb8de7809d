#include "provisioning/clock_query.h"

namespace stackbond {

GroupClock query_group_clock(LedgerClient& client, const QueryOptions& options) {
  const std::vector<QueryTarget> targets = GroupRecords(client).list_server_targets();
  // An offset is too high by its server's response time, which options.query_timeout bounds.
  const WallTime request_time = client.create_stamp().time;
  std::vector<std::string> ignored_warnings;
  return compare_server_clocks(targets, query_targets(options, targets, {}, ignored_warnings), request_time);
}

GroupClock compare_server_clocks(const std::vector<QueryTarget>& targets,
                                 const std::vector<OptionalResponse>& responses, WallTime request_time) {
  std::set<IpAddress> host_addresses;
  std::vector<Duration> offsets;
  for (size_t index = 0; index < targets.size(); ++index) {
    const int64_t wall_time = responses[index] ? responses[index]->server().wall_time() : 0;
    if (wall_time != 0 && host_addresses.insert(parse_target_address(targets[index]).address).second)
      offsets.push_back(to_wall_time(wall_time) - request_time);
  }
  return estimate_group_clock(std::move(offsets));
}

}  // namespace stackbond
