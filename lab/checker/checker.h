#pragma once

// Judges a history against the promises. It uses no code of the service except its plain types.
//
//   Checker checker(plan);
//   EventSink& sink = checker.add_sink();
//   ... a Workload records into `sink`; after the drain, so do the functions of observations.h ...
//   const Findings findings = checker.finish();

#include <memory>

#include "lab/checker/events.h"
#include "lab/checker/findings.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

class Checker {
 public:
  // A real run's generator may send a packet this long after it has recorded the offer, and its hosts' clocks differ.
  static constexpr Duration default_time_tolerance = 50ms;

  // `plan` must outlive the checker. `time_tolerance` is the error of comparing an offer with a listed outage.
  explicit Checker(const RunPlan& plan, Duration time_tolerance = default_time_tolerance);
  Checker(const Checker&) = delete;
  Checker& operator=(const Checker&) = delete;
  ~Checker();

  // Returns a sink for one thread. Different sinks may be used concurrently for different sites. A sink checks events
  // some time after it receives them, and keeps the order only among its own. So one sink must receive all that a
  // site's Workload records, and the events of observations.h must be recorded after the other threads have stopped.
  EventSink& add_sink();

  // Call it once, after the last event.
  Findings finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond::lab
