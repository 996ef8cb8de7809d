#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "lab/deployment/network_namespace.h"
#include "lab/scenario/random_stream.h"
#include "lab/scenario/scenario.h"
#include "net/route_query.h"

namespace stackbond::lab {

// The link by which the other zones reach one zone. Its thread receives the frames that hosts send to its Ethernet
// address, drops and delays them, and passes them to their hosts. Thread-safe.
class ZoneLink {
 public:
  // Adds an interface to the device "fabric" of `network_namespace`. Throws std::runtime_error.
  ZoneLink(const NetworkNamespace& network_namespace, size_t zone_index, const ZoneSettings& settings);

  [[nodiscard]] const MacAddress& get_mac_address() const { return mac_address_; }
  // No packet overtakes another after a change.
  void set_round_trip(Duration round_trip) { delay_ = round_trip / 2; }
  // Returns the bytes of all IP packets that have entered the link.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  // Returns the number of frames that were dropped because the thread was too slow, or that the kernel refused.
  [[nodiscard]] uint64_t get_overflow_count() const { return overflow_count_; }

 private:
  struct DelayedFrame {
    TimePoint departure_time;
    Bytes bytes;
  };

  void relay_frames(const std::stop_token& stop_token);
  // Returns true if the socket may have more.
  bool receive_frames();
  void send_due_frames();

  MacAddress mac_address_;
  double loss_probability_;
  RandomStream random_;
  FileDescriptor socket_;
  Bytes buffer_;
  std::deque<DelayedFrame> frames_;
  std::atomic<Duration> delay_;
  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<uint64_t> overflow_count_ = 0;
  std::jthread thread_;
};

}  // namespace stackbond::lab
