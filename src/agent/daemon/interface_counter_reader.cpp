#include "agent/daemon/interface_counter_reader.h"

#include <net/if.h>

#include <fstream>

#include "crypto/primitives.h"
#include "net/netlink_request.h"

namespace stackbond {

// Without a boot_id, a reboot shows only in a count that has fallen.
InterfaceCounterReader::InterfaceCounterReader() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  boot_hash_ = boost::endian::load_big_u32(compute_sha256({view_bytes(boot_id)}).data()) >> 1;
}

std::optional<InterfaceCounter> InterfaceCounterReader::read_counter(const std::string& interface) {
  const unsigned index = if_nametoindex(interface.c_str());
  if (index == 0) return std::nullopt;
  std::optional<InterfaceCounter> counter;
  const NetlinkRequest request(
      RTM_GETSTATS, NLM_F_ACK,
      if_stats_msg{.ifindex = index, .filter_mask = IFLA_STATS_FILTER_BIT(IFLA_STATS_LINK_64)});
  failure_log_.run_step([&] {
    read_netlink_dump(NETLINK_ROUTE, request, "cannot read an interface's byte counts", [&](const nlmsghdr* message) {
      // The structure grows with the kernel's version.
      const ByteView attribute = find_attribute<if_stats_msg>(message, IFLA_STATS_LINK_64);
      if (attribute.size() < offsetof(rtnl_link_stats64, rx_errors)) return;
      rtnl_link_stats64 statistics{};
      std::memcpy(&statistics, attribute.data(), std::min(attribute.size(), sizeof statistics));
      counter = {boot_hash_ << 32 | index, statistics.rx_bytes + statistics.tx_bytes};
    });
  });
  return counter;
}

}  // namespace stackbond
