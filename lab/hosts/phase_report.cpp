#include "lab/hosts/phase_report.h"

namespace stackbond::lab {

Report summarize_role_usage(const RoleUsage& usage, Interval interval) {
  Report result;
  for (const auto& [role, hosts] : usage) result[role] = summarize_time_usage(hosts, interval);
  return result;
}

PhaseReport::PhaseReport(const RunPlan& plan, const OwnershipChanges& changes)
    : plan_(plan), evictions_(changes.evictions), sites_(plan.sites.size()) {
  for (const OwnerCommit& commit : changes.commits) {
    sites_.at(to_underlying(commit.bundle_id) - 1).commit_times[commit.epoch] = Duration(commit.time_us);
  }
}

void PhaseReport::record_event(const Event& event) {
  if (const auto* term = std::get_if<TermStarted>(&event.data)) {
    sites_.at(event.site_index).terms.push_back({event.time, term->term.epoch, term->owner});
  } else if (std::holds_alternative<JoinStarted>(event.data)) {
    sites_.at(event.site_index).join_times.push_back(event.time);
  }
}

PhaseReport::Request PhaseReport::make_request(size_t site_index, Duration start, Epoch min_epoch) const {
  const SiteHistory& site = sites_[site_index];
  Request request{site_index, start};
  const auto term = std::ranges::find_if(
      site.terms, [&](const SiteTerm& candidate) { return candidate.time >= start && candidate.epoch >= min_epoch; });
  if (term == site.terms.end()) return request;
  request.term = *term;
  const auto commit = site.commit_times.find(term->epoch);
  if (commit != site.commit_times.end() && commit->second >= start) request.commit_time = commit->second;
  return request;
}

void PhaseReport::add_dial(size_t site_index, Duration phase_start, std::vector<Request>& requests) const {
  const std::vector<Duration>& join_times = sites_[site_index].join_times;
  const auto join = std::ranges::lower_bound(join_times, phase_start);
  if (join != join_times.end()) requests.push_back(make_request(site_index, *join, Epoch{}));
}

std::vector<PhaseReport::Request> PhaseReport::list_orphans(const FaultSelection& selection) const {
  const Duration start = plan_.scenario.faults[selection.fault_index].start;
  std::vector<Request> requests;
  for (size_t site_index = 0; site_index < sites_.size(); ++site_index) {
    const std::vector<SiteTerm>& terms = sites_[site_index].terms;
    const auto next = std::ranges::lower_bound(terms, start, {}, &SiteTerm::time);
    if (next == terms.begin()) continue;
    const SiteTerm& former = *std::prev(next);
    if (std::ranges::count(selection.server_indexes, to_underlying(former.owner) - 1U) == 0) continue;
    requests.push_back(make_request(site_index, start, static_cast<Epoch>(to_underlying(former.epoch) + 1)));
    const auto eviction = std::ranges::find_if(evictions_, [&](const Eviction& candidate) {
      return candidate.server_id == former.owner && Duration(candidate.time_us) >= start;
    });
    if (eviction != evictions_.end()) requests.back().eviction_time = Duration(eviction->time_us);
  }
  return requests;
}

Report PhaseReport::summarize_requests(std::span<const Request> requests) const {
  std::map<std::string, Histogram> steps;
  std::map<std::string, size_t> group_counts;
  for (const Request& request : requests) {
    steps["total"].add(request.term->time - request.start);
    ++group_counts[plan_.scenario.groups[plan_.sites[request.site_index].group_index].name];
    if (!request.commit_time) continue;
    if (request.eviction_time) steps["until_eviction"].add(*request.eviction_time - request.start);
    steps["until_commit"].add(*request.commit_time - request.eviction_time.value_or(request.start));
    steps["until_term"].add(request.term->time - *request.commit_time);
  }
  Report result{{"groups", group_counts}};
  for (const auto& [name, histogram] : steps) result[name + "_ms"] = summarize_histogram(histogram);
  return result;
}

Report PhaseReport::summarize_phase(std::string_view name, Duration start, std::vector<Request> requests,
                                    const RoleUsage& usage) const {
  const size_t unfinished_count = std::erase_if(requests, [](const Request& request) { return !request.term; });
  Report result{{"name", name}, {"start_s", to_seconds(start)}, {"unfinished_count", unfinished_count}};
  if (requests.empty()) return result;

  struct OwnerProgress {
    Duration end{};
    size_t site_count = 0;
    ServerId id{};
  };
  std::map<ServerId, OwnerProgress> progress_by_id;
  for (const Request& request : requests) {
    OwnerProgress& progress = progress_by_id[request.term->owner];
    progress = {std::max(progress.end, request.term->time), progress.site_count + 1, request.term->owner};
  }
  std::vector<OwnerProgress> owners;
  owners.reserve(progress_by_id.size());
  for (const auto& [id, progress] : progress_by_id) owners.push_back(progress);
  std::ranges::sort(owners, {}, &OwnerProgress::end);
  const auto get_end = [&](size_t percent) { return owners[(owners.size() * percent + 99) / 100 - 1].end; };
  result["owners"] = {{"count", owners.size()},
                      {"p50_ms", to_milliseconds(get_end(50) - start)},
                      {"p90_ms", to_milliseconds(get_end(90) - start)},
                      {"last_ms", to_milliseconds(get_end(100) - start)},
                      {"last_server", to_underlying(owners.back().id) - 1},
                      {"last_site_count", owners.back().site_count},
                      {"mean_site_count", requests.size() / owners.size()}};

  std::ranges::sort(requests, {}, [](const Request& request) { return request.term->time - request.start; });
  result["requests"] = summarize_requests(requests);
  result["slowest_percent"] = summarize_requests(std::span(requests).last((requests.size() + 99) / 100));
  result["time_shares"] = summarize_role_usage(usage, {start, get_end(90)});
  return result;
}

Report PhaseReport::summarize_phases(std::span<const FaultSelection> selections, const RoleUsage& usage) const {
  Report phases = Report::array();
  std::vector<Request> dials;
  for (size_t site_index = 0; site_index < sites_.size(); ++site_index) add_dial(site_index, 0s, dials);
  phases.push_back(summarize_phase("dial", 0s, std::move(dials), usage));
  for (size_t fault_index = 0; fault_index < plan_.scenario.faults.size(); ++fault_index) {
    const Fault& fault = plan_.scenario.faults[fault_index];
    if (fault.kind != FaultKind::site_power_loss) continue;
    const Duration start = get_fault_interval(plan_.scenario, fault).end;
    std::vector<Request> redials;
    for (const FaultTarget& target : select_fault_targets(plan_.scenario, fault_index, plan_.sites)) {
      add_dial(target.site_index, start, redials);
    }
    phases.push_back(summarize_phase("redial", start, std::move(redials), usage));
  }
  for (const FaultSelection& selection : selections) {
    const Fault& fault = plan_.scenario.faults[selection.fault_index];
    if (selection.server_indexes.empty()) continue;
    phases.push_back(summarize_phase(get_name(fault.kind), fault.start, list_orphans(selection), usage));
  }
  return phases;
}

}  // namespace stackbond::lab
