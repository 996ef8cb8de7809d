#include "agent/daemon/forwarding_block.h"

#include "agent/daemon/routing_tables.h"

namespace stackbond {
namespace {

// `prefixes` are of one address family.
void block_prefixes(uint32_t table_id, bool is_ipv4, const std::vector<IpPrefix>& prefixes) {
  RoutingTables tables;
  const auto make_route = [&](const IpPrefix& prefix) {
    return KernelRoute{
        .table_id = table_id, .destination = prefix.address, .prefix_length = prefix.length, .is_unreachable = true};
  };
  // Rules of one priority apply in the order of their addition.
  const KernelRule exception{.table_id = table_id, .is_ipv4 = is_ipv4, .is_forwarded_only = true, .is_exception = true};
  const KernelRule block{.table_id = table_id, .is_ipv4 = is_ipv4, .is_forwarded_only = true};
  if (prefixes.empty()) {
    for (const KernelRule& rule : {block, exception}) {
      // An earlier release has left its rules with another protocol number.
      while (tables.remove_entry(rule)) {
      }
    }
  } else {
    for (const IpPrefix& prefix : prefixes) tables.add_entry(make_route(prefix));
    const bool is_exception_new = tables.add_entry(exception);
    if (!tables.add_entry(block) && is_exception_new) {
      tables.remove_entry(block);
      tables.add_entry(block);
    }
  }
  for (const KernelRoute& route : tables.list_routes()) {
    const IpPrefix prefix{route.destination, route.prefix_length};
    if (route.table_id == table_id && route.is_unreachable && prefix.address.is_ipv4() == is_ipv4 &&
        std::ranges::count(prefixes, prefix) == 0) {
      tables.remove_entry(make_route(prefix));
    }
  }
}

}  // namespace

void set_forwarding_blocked(const AgentConfig& config, bool is_blocked, FailureLog& failure_log) {
  if (!config.has_policy_routing) return;
  for (const bool is_ipv4 : {true, false}) {
    std::vector<IpPrefix> prefixes;
    std::ranges::copy_if(config.routes, std::back_inserter(prefixes),
                         [&](const IpPrefix& route) { return is_blocked && route.address.is_ipv4() == is_ipv4; });
    failure_log.run_step([&] { block_prefixes(config.first_routing_table + max_channel_count, is_ipv4, prefixes); });
  }
}

}  // namespace stackbond
