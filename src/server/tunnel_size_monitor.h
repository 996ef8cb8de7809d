#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "wire/tunnel.h"

namespace stackbond {

// Detects that the path of one tunnel drops large datagrams. Such a tunnel must stop combining records, because a site
// cannot avoid those losses by sending smaller datagrams. All sizes are those of the envelope's payload.
class TunnelSizeMonitor {
 public:
  // With the envelope and the headers of UDP and IPv6, it fits an MTU of 1,280.
  static constexpr size_t safe_size = 1184;

  // Returns whether records may be combined only up to safe_size.
  [[nodiscard]] bool is_limited() const { return failure_count_ >= max_failure_count; }

  void record_sent_size(size_t size) { sent_size_ = std::max(sent_size_, static_cast<uint16_t>(size)); }
  // While is_limited(), a datagram of full size must precede the query.
  [[nodiscard]] bool is_query_due(TimePoint now) const {
    return now >= next_query_time_ && (sent_size_ > safe_size || is_limited());
  }
  TunnelSizeReport start_query(TimePoint now) {
    next_query_time_ = now + (is_limited() ? limited_query_interval : query_interval);
    return {.sent_size = std::exchange(sent_size_, 0)};
  }
  // A lost query or answer proves nothing, so a late peer does not limit the tunnel.
  void handle_answer(const TunnelSizeReport& answer) {
    if (answer.received_size < answer.sent_size) {
      failure_count_ = std::min(failure_count_ + 1, max_failure_count);
      failed_size_ = answer.sent_size;
    } else if (answer.received_size >= failed_size_) {
      failure_count_ = 0;
    }
  }

  // These two serve the opposite direction.
  void record_received_size(size_t size) { received_size_ = std::max(received_size_, static_cast<uint16_t>(size)); }
  TunnelSizeReport answer_query(const TunnelSizeReport& query) {
    return {.is_answer = true, .sent_size = query.sent_size, .received_size = std::exchange(received_size_, 0)};
  }

 private:
  // The limit must apply before the sites' rate controllers have reacted to the losses.
  static constexpr Duration query_interval = 25ms;
  static constexpr Duration limited_query_interval = 100ms;
  static constexpr int max_failure_count = 2;

  TimePoint next_query_time_ = distant_past;
  int failure_count_ = 0;
  uint16_t failed_size_ = 0;
  // The largest sizes since the latest query of each direction.
  uint16_t sent_size_ = 0;
  uint16_t received_size_ = 0;
};

}  // namespace stackbond
