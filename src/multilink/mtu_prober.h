#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "base/time.h"
#include "wire/channel_header.h"

namespace stackbond {

// Finds the largest datagram that one direction of a channel carries, from receipts alone (RFC 8899). Sizes are UDP
// payload sizes. It probes only while the channel carries full datagrams, so an idle channel costs nothing.
class MtuProber {
 public:
  // Fits an IPv4 MTU of 576.
  static constexpr uint16_t min_size = 548;
  // Fits an IPv6 MTU of 1,200.
  static constexpr uint16_t initial_size = 1152;
  using ProbeSizes = boost::container::static_vector<uint16_t, 4>;

  [[nodiscard]] size_t get_max_size() const { return std::min(max_size_, size_limit_); }
  // Caps get_max_size(), whatever the search finds.
  void set_size_limit(size_t size) { size_limit_ = static_cast<uint16_t>(size); }
  [[nodiscard]] bool is_measured() const { return is_measured_; }
  void assume_size(size_t size);

  // Returns the sizes of the probes to send now. Call it after sending a full datagram.
  ProbeSizes start_probes(TimePoint now);
  void handle_probe_result(size_t size, bool is_delivered, TimePoint now);
  // Falls back to initial_size, which every owner accepts, and searches again a little later.
  void start_term();
  // The results of the outstanding probes will never be known.
  void cancel_probes() { outstanding_count_ = 0; }

  void handle_delivery(size_t size);
  void handle_loss(size_t size);
  // Falls back to min_size if small datagrams arrive and large ones do not. Call it after each receipt.
  void detect_black_hole();

 private:
  void restart_search();

  uint16_t max_size_ = initial_size;
  uint16_t size_limit_ = max_channel_datagram_size;
  // The search interval: the largest size that arrived and the smallest larger one that did not.
  uint16_t delivered_size_ = min_size;
  uint16_t failed_size_ = max_channel_datagram_size + 1;
  // The losses since the last delivery of a datagram of at least largest_lost_size_ bytes.
  uint16_t largest_lost_size_ = 0;
  uint16_t loss_count_ = 0;
  uint8_t outstanding_count_ = 0;
  uint8_t search_count_ = 0;
  bool is_measured_ = false;
  // The next start_probes() only sets `next_probe_time_`.
  bool is_search_deferred_ = false;
  TimePoint next_probe_time_ = distant_past;
};

}  // namespace stackbond
