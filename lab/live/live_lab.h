#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "lab/live/live_site.h"

namespace stackbond::lab {

inline constexpr size_t max_live_site_count = 16;

// A deployment with real agents behind emulated channels. For use by one thread.
class LiveLab {
 public:
  // Takes up to max_live_site_count sites from the groups of `scenario` in turn, and starts their agents.
  LiveLab(const Scenario& scenario, const std::filesystem::path& directory, const std::string& namespace_prefix);

  // Both throw std::runtime_error if a process has ended.
  [[nodiscard]] std::vector<std::string> list_unjoined_sites() const;
  [[nodiscard]] bool are_all_channels_up() const;

  // Schedules the [[faults]] of the file at `path`, timed from `origin`. Returns the time of the last start or end.
  TimePoint schedule_faults(const std::filesystem::path& path, TimePoint origin);

  // Applies power losses and keeps topology.json current. Call it every few milliseconds.
  void poll(TimePoint now);

  [[nodiscard]] const Deployment& get_deployment() const { return deployment_; }

 private:
  void create_sites(const std::string& namespace_prefix);
  void schedule_site_fault(size_t fault_index, TimePoint origin);
  [[nodiscard]] std::vector<pid_t> list_process_ids() const;
  [[nodiscard]] std::string format_topology() const;

  // Its faults are all that were scheduled so far, so that each has its own random stream.
  Scenario scenario_;
  std::vector<SitePlan> plans_;
  Deployment deployment_;
  std::deque<LiveSite> sites_;
  // By site: the index of its channel 0 in the access network.
  std::vector<size_t> first_channel_indexes_;
  std::unique_ptr<AccessNetwork> access_network_;
  std::vector<pid_t> written_process_ids_;
};

}  // namespace stackbond::lab
