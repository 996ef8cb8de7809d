#include "lab/deployment/fault_filter.h"

#include <fmt/ranges.h>

#include <cmath>
#include <future>

#include "lab/deployment/process.h"

namespace stackbond::lab {
namespace {

// The kernel's GSO_MAX_SEGS.
constexpr int default_max_segment_count = 65535;

std::string format_drop_rules(const PacketFilter& filter) {
  const DropRule& rule = filter.rule;
  std::vector<std::string> senders;
  for (const FabricHost host : filter.senders) {
    senders.push_back(fmt::format("{:02x}", fmt::join(get_mac_address(host), ":")));
  }
  std::string match = fmt::format("ether saddr {{ {} }}", fmt::join(senders, ", "));
  if (rule.mtu_bytes > 0) match += fmt::format(" meta length > {}", rule.mtu_bytes);
  if (rule.loss_percent < 100) {
    match += fmt::format(" numgen random mod 10000 < {}", std::lround(rule.loss_percent * 100));
  }
  if (rule.ports.empty()) return match + " drop\n";
  return fmt::format("{0} meta l4proto {1} th sport {{ {2} }} drop\n{0} meta l4proto {1} th dport {{ {2} }} drop\n",
                     match, rule.protocol ? get_name(*rule.protocol) : "{ udp, tcp }", fmt::join(rule.ports, ", "));
}

void replace_drop_rules(const NetworkNamespace& host, const std::string& rules) {
  std::string script = "table netdev faults\ndelete table netdev faults\n";
  if (!rules.empty()) {
    script += fmt::format(
        "table netdev faults {{\nchain arrival {{\ntype filter hook ingress device eth0 priority 0\n{}}}\n}}\n", rules);
  }
  run_checked_command({"nft", "-f", "-"}, &host, script);
}

}  // namespace

void FaultFilter::set_filters(const Fabric& fabric, std::span<const PacketFilter> filters) {
  std::map<FabricHost, HostSettings> settings;
  for (const auto& [host, previous] : settings_) settings[host] = {};
  for (const PacketFilter& filter : filters) {
    if (filter.senders.empty()) continue;
    const std::string rules = format_drop_rules(filter);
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
      if (previous.rules != next.rules) replace_drop_rules(target, next.rules);
    }));
  }
  for (std::future<void>& change : changes) change.get();
}

}  // namespace stackbond::lab
