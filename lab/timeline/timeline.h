#pragma once

#include <memory>
#include <vector>

#include "lab/checker/events.h"
#include "lab/checker/report.h"

namespace stackbond::lab {

// Counts the events of a run in intervals of equal length, for the plots of the HTML report. It judges nothing.
class Timeline {
 public:
  // `plan` must outlive the timeline.
  explicit Timeline(const RunPlan& plan);
  ~Timeline();

  // Returns a sink for one thread. It passes each event on to `next` unless that is null. One sink must receive all
  // packet and session events of a site.
  EventSink& add_sink(EventSink* next);

  // Call it once, after the last event. Returns "interval_s", "faults", and "series" with one value per interval.
  Report finish();

 private:
  class Sink;

  const RunPlan& plan_;
  std::vector<std::unique_ptr<Sink>> sinks_;
};

// Returns such as ", faults: server_crash" for the faults in effect at `time`, or an empty string.
std::string format_active_faults(const Scenario& scenario, Duration time);

}  // namespace stackbond::lab
