#include "net/udp_drop_log.h"

#include <spdlog/spdlog.h>

#include <system_error>

namespace stackbond {

bool UdpDropLog::start_interval(TimePoint now) {
  constexpr Duration log_interval = 5s;
  if (now < next_log_time_) return false;
  next_log_time_ = now + log_interval;
  return true;
}

void UdpDropLog::log_new_drops(const SocketAddress& address, uint32_t receive_drop_count,
                               const UdpSendCounters& send_counters) {
  if (const uint32_t count = receive_drop_count - std::exchange(logged_receive_drop_count_, receive_drop_count)) {
    spdlog::warn("socket {}: the receive buffer overflowed {} times", address.to_string(), count);
  }
  const uint64_t failure_count = send_counters.failed_datagrams - send_counters.oversized_datagrams;
  if (const uint64_t count = failure_count - std::exchange(logged_send_failure_count_, failure_count)) {
    spdlog::warn("socket {}: {} datagrams could not be sent, the last because of: {}", address.to_string(), count,
                 std::generic_category().message(send_counters.last_error_number));
  }
}

}  // namespace stackbond
