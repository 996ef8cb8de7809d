#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>

#include "base/counters.h"
#include "ledger/radius.pb.h"

namespace stackbond::radius {

STACKBOND_NAMED_ENUM(Event, answered, unanswered, invalid, coa_ack, coa_nak);

// What the threads of an instance report to `stackbondctl status`. Thread-safe.
class Status {
 public:
  void count_event(Event event, uint64_t count = 1) {
    const std::lock_guard lock(mutex_);
    counters_[event] += count;
  }

  // An empty `message` ends the problem of `subject`.
  void set_problem(const std::string& subject, const std::string& message) {
    const std::lock_guard lock(mutex_);
    if (message.empty()) {
      if (problems_.erase(subject) > 0) spdlog::info("problem ended: subject={}", subject);
    } else if (std::exchange(problems_[subject], message) != message) {
      spdlog::warn("problem: {}", message);
    }
  }

  void clear_problems() {
    const std::lock_guard lock(mutex_);
    problems_.clear();
  }

  [[nodiscard]] InstanceStatus to_record() const {
    const std::lock_guard lock(mutex_);
    InstanceStatus record;
    record.mutable_problems()->insert(problems_.begin(), problems_.end());
    counters_.add_to_map(*record.mutable_counters());
    return record;
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> problems_;
  Counters<Event> counters_;
};

}  // namespace stackbond::radius
