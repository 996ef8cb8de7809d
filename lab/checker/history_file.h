#pragma once

// A history on disk: one line of JSON with the scenario and its overrides, then binary events, then an end marker.
// The events have the memory layout of this build, so a file is for the program version and architecture that wrote it.

#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

#include "lab/checker/report.h"

namespace stackbond::lab {

// The encodings of the plan and of events, which the records of a multi-host run share.
Report encode_plan_header(const std::string& scenario_text, const ScenarioOverrides& overrides);
// Throws std::runtime_error for another format.
RunPlan decode_plan_header(const Report& header);
void append_event(const Event& event, std::string& buffer);
void append_end_marker(std::string& buffer);
// Reads up to the end marker. Throws std::runtime_error for invalid input.
void replay_events(std::istream& file, size_t site_count, EventSink& sink);

class HistoryWriter {
 public:
  // Throws std::runtime_error.
  HistoryWriter(const std::filesystem::path& path, const std::filesystem::path& scenario_path,
                const ScenarioOverrides& overrides);

  // Returns a sink for one thread that writes each event and passes it on to `next`.
  EventSink& add_sink(EventSink& next) { return sinks_.emplace_back(*this, next); }
  // Call it once, after the last event. `report` contributes its invalid_reasons and failures. Throws
  // std::runtime_error if any write has failed.
  void finish(const Report& report);

 private:
  class Sink final : public EventSink {
   public:
    Sink(HistoryWriter& writer, EventSink& next) : writer_(writer), next_(next) {}
    void record_event(const Event& event) override;
    void flush();

   private:
    HistoryWriter& writer_;
    EventSink& next_;
    std::string buffer_;
  };

  std::filesystem::path path_;
  std::mutex file_mutex_;
  std::ofstream file_;
  std::deque<Sink> sinks_;
};

// Checks a history again. The report lacks what is not in a history: CPU time, memory and server counters.
// Throws std::runtime_error for a file that is not a complete history.
Report check_history(const std::filesystem::path& path);

}  // namespace stackbond::lab
