#pragma once

#include <thread>
#include <vector>

#include "lab/checker/report.h"
#include "lab/deployment/deployment.h"
#include "lab/scenario/scenario.h"

namespace stackbond::lab {

// Runs a scenario's [flood] on threads of its own. Until the flood starts it records what the sites send to the
// server. It then sends forgeries and replays of that from the sites' namespace straight to that server's interface.
class DatagramFlood {
 public:
  // Does nothing if the scenario has no flood. `origin` is the scenario's time 0.
  DatagramFlood(const Scenario& scenario, const Deployment& deployment, TimePoint origin);

  // Waits for the end of the flood and adds the key "flood". A flood below 95% of its rate invalidates the run.
  void add_to_report(Report& report);

 private:
  void run_flood(const std::stop_token& stop_token);
  [[nodiscard]] size_t read_resident_bytes() const;

  const Scenario& scenario_;
  const Deployment& deployment_;
  TimePoint origin_;
  uint64_t sent_count_ = 0;
  size_t recorded_join_count_ = 0;
  // The server's memory at each second of the flood.
  std::vector<size_t> resident_bytes_;
  std::string failure_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
