#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/time.h"

namespace stackbond::radius {

// Limits the requests that may be in one server's queue. It follows the server's response rate, so that a delay of
// each response, as of an Access-Reject, does not limit the throughput, and a slow server gets no timeouts.
class SendWindow {
 public:
  // A closed window is checked again after this time, unless a response arrives.
  static constexpr Duration burst_interval = 50ms;

  // A request counts for at most `timeout`.
  explicit SendWindow(Duration timeout) : timeout_(timeout) {}

  // Call it before get_size() and is_open().
  void expire_entries(TimePoint now);
  [[nodiscard]] size_t get_size() const;
  [[nodiscard]] bool is_open(TimePoint now) const;

  // Returns the request's sequence number.
  uint64_t add_request(TimePoint now);
  void remove_request(uint64_t sequence_number) { send_times_.erase(sequence_number); }
  // The earlier requests have then left the server's queue too, whether or not they get a response.
  void add_response(uint64_t sequence_number, TimePoint now);

 private:
  Duration timeout_;
  uint64_t next_sequence_number_ = 0;
  // By sequence number.
  std::map<uint64_t, TimePoint> send_times_;
  std::deque<TimePoint> response_times_;
};

}  // namespace stackbond::radius
