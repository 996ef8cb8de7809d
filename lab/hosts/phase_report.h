#pragma once

// Where the time of a run goes. A phase is the first dial, a redial or the recovery from a fault of servers, and has
// one request for each site that it concerns. docs/multi-host-lab.md defines the figures.

#include <map>
#include <optional>
#include <vector>

#include "lab/deployment/fault_outages.h"
#include "lab/hosts/ownership_watcher.h"
#include "lab/hosts/time_usage.h"

namespace stackbond::lab {

// For each role's name, the samples of each of its processes.
using RoleUsage = std::map<std::string, std::vector<std::vector<TimeUsage>>>;

Report summarize_role_usage(const RoleUsage& usage, Interval interval);

// Takes each site's events in the order of time.
class PhaseReport final : public EventSink {
 public:
  PhaseReport(const RunPlan& plan, const OwnershipChanges& changes);

  void record_event(const Event& event) override;
  [[nodiscard]] Report summarize_phases(std::span<const FaultSelection> selections, const RoleUsage& usage) const;

 private:
  struct SiteTerm {
    Duration time{};
    Epoch epoch{};
    ServerId owner{};
  };

  struct SiteHistory {
    std::vector<Duration> join_times;
    std::vector<SiteTerm> terms;
    std::map<Epoch, Duration> commit_times;
  };

  struct Request {
    size_t site_index = 0;
    Duration start{};
    // Of the former owner.
    std::optional<Duration> eviction_time;
    // Empty if the site kept its owner.
    std::optional<Duration> commit_time;
    // Empty if the run ended first.
    std::optional<SiteTerm> term;
  };

  [[nodiscard]] Request make_request(size_t site_index, Duration start, Epoch min_epoch) const;
  void add_dial(size_t site_index, Duration phase_start, std::vector<Request>& requests) const;
  [[nodiscard]] std::vector<Request> list_orphans(const FaultSelection& selection) const;
  [[nodiscard]] Report summarize_requests(std::span<const Request> requests) const;
  [[nodiscard]] Report summarize_phase(std::string_view name, Duration start, std::vector<Request> requests,
                                       const RoleUsage& usage) const;

  const RunPlan& plan_;
  std::vector<Eviction> evictions_;
  std::vector<SiteHistory> sites_;
};

}  // namespace stackbond::lab
