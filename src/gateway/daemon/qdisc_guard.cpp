#include "gateway/daemon/qdisc_guard.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <system_error>

namespace stackbond {
namespace {

constexpr Duration qdisc_check_interval = 1s;
constexpr Duration qdisc_error_interval = 60s;

}  // namespace

void QdiscGuard::check_qdiscs() {
  const TimePoint now = read_monotonic_clock();
  if (now < next_check_time_) return;
  next_check_time_ = now + qdisc_check_interval;
  try {
    const std::string kind = netlink_.enforce_tail_drop(if_nametoindex(device_name_.c_str()));
    if (kind.empty()) return;
    spdlog::warn("replaced a qdisc that drops accepted packets with pfifo_fast: device={} kind={}", device_name_, kind);
  } catch (const std::system_error& error) {
    spdlog::error("{}: device={}", error.what(), device_name_);
    next_check_time_ = now + qdisc_error_interval;
  }
}

}  // namespace stackbond
