#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "lab/deployment/fault_filter.h"
#include "lab/deployment/stack_group.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

// Starts and ends server, ledger and gateway faults on a thread of its own. Thread-safe.
class FaultInjector {
 public:
  explicit FaultInjector(StackGroup& group);

  void schedule_faults(std::span<const Fault> faults, TimePoint origin);

  [[nodiscard]] std::vector<AppliedFault> get_applied_faults() const;
  [[nodiscard]] bool has_pending_faults(TimePoint until) const;
  [[nodiscard]] bool is_separated_from_sites(size_t server_index) const;
  [[nodiscard]] bool is_drained(size_t server_index) const;
  // Describes each fault that could not be applied.
  [[nodiscard]] std::vector<std::string> get_failures() const;

 private:
  // The start of `fault`, or the end of applied_faults_[ended_index].
  struct Event {
    Fault fault;
    TimePoint origin;
    std::optional<size_t> ended_index;
  };

  void run_events(const std::stop_token& stop_token);
  std::vector<Event> wait_for_events(const std::stop_token& stop_token);
  void apply_events(const std::vector<Event>& events);
  [[nodiscard]] std::vector<ServerCandidate> collect_candidates(const std::vector<Event>& events,
                                                                const std::vector<AppliedFault>& faults) const;

  StackGroup& group_;
  FaultFilter filter_;
  mutable std::mutex mutex_;
  std::condition_variable_any schedule_condition_;
  std::multimap<TimePoint, Event> schedule_;
  // The time of the events that have left the schedule and are being applied.
  std::optional<TimePoint> current_event_time_;
  std::vector<AppliedFault> applied_faults_;
  FaultEffects effects_;
  std::vector<std::string> failures_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
