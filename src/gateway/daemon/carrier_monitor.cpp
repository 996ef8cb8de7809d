#include "gateway/daemon/carrier_monitor.h"

#include <net/if.h>

#include "net/netlink_request.h"

namespace stackbond {

CarrierMonitor::CarrierMonitor(std::set<unsigned> interface_indexes)
    : socket_(open_netlink_socket(SOCK_NONBLOCK, RTMGRP_LINK)), interface_indexes_(std::move(interface_indexes)) {}

TimePoint CarrierMonitor::read_last_loss_time(TimePoint now) {
  constexpr int max_notification_count = 256;
  // A truncated notification still has its header.
  alignas(nlmsghdr) std::array<uint8_t, 64> buffer{};
  const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
  for (int count = 0; count < max_notification_count; ++count) {
    if (!failed_indexes_.empty()) last_loss_time_ = now;
    if (recv(mnl_socket_get_fd(socket_.get()), buffer.data(), buffer.size(), 0) < 0) {
      if (errno != ENOBUFS) break;
      // The overflow may have dropped the notification that a carrier has returned.
      failed_indexes_.clear();
      continue;
    }
    const auto& link = get_header<ifinfomsg>(message);
    const auto index = static_cast<unsigned>(link.ifi_index);
    if ((link.ifi_flags & IFF_RUNNING) != 0) {
      failed_indexes_.erase(index);
    } else if (interface_indexes_.contains(index)) {
      failed_indexes_.insert(index);
    }
  }
  return last_loss_time_;
}

}  // namespace stackbond
