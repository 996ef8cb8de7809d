#include "lab/deployment/fault_filter.h"

#include <fmt/ranges.h>

#include <cmath>
#include <future>

#include "lab/deployment/process.h"

namespace stackbond::lab {
namespace {

// The kernel's GSO_MAX_SEGS.
constexpr int default_max_segment_count = 65535;

// `field` is the Ethernet address that must be one of `hosts`.
std::string format_drop_rules(const DropRule& rule, std::string_view field, const std::set<FabricHost>& hosts) {
  if (hosts.empty()) return {};
  std::vector<std::string> addresses;
  for (const FabricHost host : hosts) addresses.push_back(fmt::format("{:02x}", fmt::join(get_mac_address(host), ":")));
  std::string match = fmt::format("ether {} {{ {} }}", field, fmt::join(addresses, ", "));
  // A departing packet has its Ethernet header.
  if (rule.mtu_bytes > 0) match += fmt::format(" meta length > {}", rule.mtu_bytes + (field == "daddr" ? 14 : 0));
  if (rule.loss_percent < 100) {
    match += fmt::format(" numgen random mod 10000 < {}", std::lround(rule.loss_percent * 100));
  }
  if (rule.ports.empty()) return match + " drop\n";
  return fmt::format("{0} meta l4proto {1} th sport {{ {2} }} drop\n{0} meta l4proto {1} th dport {{ {2} }} drop\n",
                     match, rule.protocol ? get_name(*rule.protocol) : "{ udp, tcp }", fmt::join(rule.ports, ", "));
}

std::string format_chain(std::string_view hook, const std::string& rules) {
  if (rules.empty()) return {};
  return fmt::format(
      "table netdev faults {{\nchain on_{0} {{\ntype filter hook {0} device eth0 priority 0\n{1}}}\n}}\n", hook, rules);
}

void replace_drop_rules(const NetworkNamespace& host, const std::string& ingress_rules,
                        const std::string& egress_rules) {
  const std::string script = "table netdev faults\ndelete table netdev faults\n" +
                             format_chain("ingress", ingress_rules) + format_chain("egress", egress_rules);
  run_checked_command({"nft", "-f", "-"}, &host, script);
}

}  // namespace

void FaultFilter::set_filters(const Fabric& fabric, std::span<const PacketFilter> filters) {
  std::map<FabricHost, HostSettings> settings;
  for (const auto& [host, previous] : settings_) settings[host] = {};
  for (const PacketFilter& filter : filters) {
    // A gateway's plain-IP port takes the core's packets before nftables sees them.
    std::set<FabricHost> senders = filter.senders;
    if (senders.erase(core_host) > 0)
      settings[core_host].egress_rules += format_drop_rules(filter.rule, "daddr", filter.receivers);
    const std::string rules = format_drop_rules(filter.rule, "saddr", senders);
    for (const FabricHost host : filter.receivers) settings[host].rules += rules;
    for (const FabricHost host : filter.senders) settings[host].is_segmenting |= filter.rule.ports.empty();
  }
  std::vector<std::future<void>> changes;
  for (const auto& [host, next] : settings) {
    const HostSettings previous = std::exchange(settings_[host], next);
    if (previous == next) continue;
    changes.push_back(std::async(std::launch::async, [&target = fabric.get_namespace(host), previous, next = next] {
      if (previous.is_segmenting != next.is_segmenting) {
        target.run_ip_commands(
            {fmt::format("link set eth0 gso_max_segs {}", next.is_segmenting ? 1 : default_max_segment_count)});
      }
      if (previous.rules != next.rules || previous.egress_rules != next.egress_rules)
        replace_drop_rules(target, next.rules, next.egress_rules);
    }));
  }
  for (std::future<void>& change : changes) change.get();
}

}  // namespace stackbond::lab
