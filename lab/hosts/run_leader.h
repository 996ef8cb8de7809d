#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "lab/hosts/probe.h"

namespace stackbond::lab {

// The observer's end of the probes: it publishes the clock and the phase, on a thread of its own. Thread-safe.
class RunLeader {
 public:
  struct SiteProgress {
    size_t connected_count = 0;
    Duration lag{};
  };

  // Throws std::system_error.
  explicit RunLeader(const HostRun& run);

  // Returns the other processes that have not reported within the last seconds that they are ready.
  [[nodiscard]] std::vector<HostId> list_unready_hosts() const;
  // Chooses and returns time 0.
  TimePoint start_run();
  // Returns when every process has asked since, or after a few seconds.
  void publish_phase(RunPhase phase);
  // The lag is the highest since the previous call.
  SiteProgress take_site_progress();

  [[nodiscard]] uint64_t get_run_id() const { return run_id_; }

 private:
  struct HostStatus {
    TimePoint probe_time = distant_past;
    Probe probe;
  };

  void answer_probe(Probe& probe);
  [[nodiscard]] bool has_informed_hosts(RunPhase phase) const;

  const HostRun& run_;
  const uint64_t run_id_ = SystemRandom().generate_uint64() | 1;
  mutable std::mutex mutex_;
  std::map<HostId, HostStatus> hosts_;
  RunPhase phase_ = RunPhase::preparing;
  TimePoint start_time_;
  Duration recent_lag_{};
  ProbeSocket socket_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
