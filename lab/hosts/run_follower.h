#pragma once

#include <map>
#include <optional>

#include "lab/hosts/clock_offset.h"
#include "lab/hosts/probe.h"

namespace stackbond::lab {

// Follows the observer's phase and clock for any other role, and exercises the paths that the role will use.
class RunFollower {
 public:
  // `report_status` fills in each request to the observer. It may throw, which ends the wait.
  RunFollower(const HostRun& run, std::function<void(Probe&)> report_status);

  // Returns time 0 of the run on this host's clock. Throws std::runtime_error after the startup timeout.
  TimePoint wait_for_start();
  // These two require wait_for_start().
  void wait_until(Duration run_time);
  // Gives up a minute after the end of the drain.
  void wait_for_phase(RunPhase phase);

  // Returns 0 before the start.
  [[nodiscard]] uint64_t get_run_id() const { return run_id_; }
  [[nodiscard]] Duration get_clock_error() const { return offset_.get_error(); }

 private:
  struct Path {
    TimePoint next_probe_time;
    bool is_answered = false;
  };

  void exchange_probes(TimePoint deadline);
  void probe_paths(TimePoint now);
  void handle_probe(const Probe& probe);

  const HostRun& run_;
  std::function<void(Probe&)> report_status_;
  ProbeSocket socket_;
  std::map<HostId, Path> paths_;
  TimePoint next_round_time_ = distant_past;
  ClockOffset offset_;
  RunPhase phase_ = RunPhase::preparing;
  uint64_t run_id_ = 0;
  TimePoint start_time_;
};

}  // namespace stackbond::lab
