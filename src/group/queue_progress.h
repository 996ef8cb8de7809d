#pragma once

#include "base/time.h"

namespace stackbond {

// The latest completed request of a peer that works on its requests in order. A request that waits behind others is
// not late, and its repeat would only lengthen the queue.
class QueueProgress {
 public:
  void record_completion(TimePoint request_time, TimePoint now) {
    request_time_ = request_time;
    completion_time_ = now;
  }

  // Returns since when the peer has completed nothing that precedes the request of `request_time`.
  [[nodiscard]] TimePoint get_wait_start(TimePoint request_time) const {
    return request_time_ <= request_time ? std::max(completion_time_, request_time) : request_time;
  }

 private:
  TimePoint request_time_ = distant_past;
  TimePoint completion_time_ = distant_past;
};

}  // namespace stackbond
