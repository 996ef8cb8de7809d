#include "lab/deployment/fault_injector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <future>

namespace stackbond::lab {
namespace {

void mark_faulted_servers(const AppliedFault& fault, std::vector<ServerCandidate>& candidates) {
  if (fault.end_time) return;
  for (const size_t index : fault.server_indexes) candidates.at(index).has_active_fault = true;
}

void log_fault(const AppliedFault& fault) {
  const std::string servers =
      fault.server_indexes.empty() ? "" : fmt::format(" on server-{}", fmt::join(fault.server_indexes, ", server-"));
  spdlog::info("{}{} {}", get_name(fault.fault.kind), servers, fault.end_time ? "ended" : "started");
}

}  // namespace

FaultInjector::FaultInjector(StackGroup& group)
    : group_(group), thread_([this](const std::stop_token& stop_token) { run_events(stop_token); }) {}

void FaultInjector::schedule_faults(std::span<const Fault> faults, TimePoint origin) {
  const size_t gateway_count = group_.get_options().get_gateway_count();
  for (const Fault& fault : faults) {
    if (fault.is_gateway_fault() && fault.gateway_index >= gateway_count) {
      throw std::runtime_error(fmt::format("{} selects gateway {}, but the gateway count is {}", get_name(fault.kind),
                                           fault.gateway_index, gateway_count));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (const Fault& fault : faults) {
    if (!fault.is_site_fault()) schedule_.emplace(origin + fault.start, Event{fault, origin});
  }
  schedule_condition_.notify_all();
}

std::vector<AppliedFault> FaultInjector::get_applied_faults() const {
  const std::scoped_lock lock(mutex_);
  return applied_faults_;
}

bool FaultInjector::has_pending_faults(TimePoint until) const {
  const std::scoped_lock lock(mutex_);
  return (current_event_time_ && *current_event_time_ <= until) ||
         (!schedule_.empty() && schedule_.begin()->first <= until);
}

bool FaultInjector::is_separated_from_sites(size_t server_index) const {
  const std::scoped_lock lock(mutex_);
  return effects_.is_separated_from_sites(server_index);
}

bool FaultInjector::is_drained(size_t server_index) const {
  const std::scoped_lock lock(mutex_);
  return effects_.drained_server_indexes.contains(server_index);
}

std::vector<std::string> FaultInjector::get_failures() const {
  const std::scoped_lock lock(mutex_);
  return failures_;
}

void FaultInjector::run_events(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const std::vector<Event> events = wait_for_events(stop_token);
    if (events.empty()) continue;
    try {
      apply_events(events);
    } catch (const std::exception& error) {
      const std::scoped_lock lock(mutex_);
      failures_.push_back(fmt::format("cannot apply {}: {}", get_name(events.front().fault.kind), error.what()));
    }
    const std::scoped_lock lock(mutex_);
    current_event_time_.reset();
  }
}

// Returns all events of the earliest time once it has come, or nothing if the schedule changed first.
std::vector<FaultInjector::Event> FaultInjector::wait_for_events(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!schedule_condition_.wait(lock, stop_token, [&] { return !schedule_.empty(); })) return {};
  const TimePoint time = schedule_.begin()->first;
  schedule_condition_.wait_until(lock, stop_token, time, [&] { return schedule_.begin()->first < time; });
  if (read_monotonic_clock() < time) return {};

  std::vector<Event> events;
  current_event_time_ = schedule_.begin()->first;
  const auto [begin, end] = schedule_.equal_range(schedule_.begin()->first);
  for (auto entry = begin; entry != end; ++entry) events.push_back(entry->second);
  schedule_.erase(begin, end);
  return events;
}

// Simultaneous faults select their servers from one observation and take effect together.
void FaultInjector::apply_events(const std::vector<Event>& events) {
  std::vector<AppliedFault> faults = get_applied_faults();
  for (const Event& event : events) {
    if (!event.ended_index) continue;
    faults[*event.ended_index].end_time = read_monotonic_clock();
    log_fault(faults[*event.ended_index]);
  }

  const HostLayout layout = group_.get_options().get_layout();
  const size_t first_started_index = faults.size();
  std::multimap<TimePoint, Event> end_events;
  std::vector<ServerCandidate> candidates = collect_candidates(events, faults);
  for (const auto& [fault, origin, ended_index] : events) {
    if (ended_index) continue;
    if (fault.duration) end_events.emplace(origin + fault.start + *fault.duration, Event{fault, origin, faults.size()});
    AppliedFault& started = faults.emplace_back(AppliedFault{.fault = fault, .start_time = read_monotonic_clock()});
    if (fault.is_server_fault()) started.server_indexes = select_fault_servers(fault, candidates, layout.zone_count);
    if (fault.is_server_fault() && !fault.is_zone_fault() && started.server_indexes.empty())
      throw std::runtime_error("it selects no server");
    mark_faulted_servers(started, candidates);
    log_fault(started);
  }

  FaultEffects effects = combine_fault_effects(faults, layout);
  filter_.set_filters(group_.get_fabric(), effects.filters);
  group_.apply_fault_effects(effects);
  for (AppliedFault& fault : std::span(faults).subspan(first_started_index)) {
    fault.effective_time = read_monotonic_clock();
  }

  const std::scoped_lock lock(mutex_);
  applied_faults_ = std::move(faults);
  effects_ = std::move(effects);
  schedule_.merge(end_events);
}

std::vector<ServerCandidate> FaultInjector::collect_candidates(const std::vector<Event>& events,
                                                               const std::vector<AppliedFault>& faults) const {
  std::vector<ServerCandidate> candidates(group_.get_options().servers.count);
  for (const AppliedFault& fault : faults) mark_faulted_servers(fault, candidates);
  std::set<ServerSelector> selectors;
  for (const Event& event : events) {
    if (!event.ended_index && event.fault.is_server_fault()) selectors.insert(event.fault.server_selector);
  }
  selectors.erase(ServerSelector::listed);
  if (selectors.empty()) return candidates;

  for (const FabricHost host : group_.get_options().get_layout().list_ledger_members()) {
    if (host != ledger_host) candidates[host.index].ledger_role = LedgerRole::follower;
  }
  if (selectors.contains(ServerSelector::ledger_leader) || selectors.contains(ServerSelector::ledger_follower)) {
    const FabricHost leader = group_.find_ledger_leader().value_or(ledger_host);
    if (leader != ledger_host) candidates[leader.index].ledger_role = LedgerRole::leader;
  }

  std::map<size_t, std::future<management::Response>> responses;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const FabricHost host = get_server_host(index);
    if (!group_.get_service(host).is_running()) candidates[index].has_active_fault = true;
    if (candidates[index].has_active_fault) continue;
    responses[index] = std::async(std::launch::async, [this, host] { return group_.query_host(host, {}, 2s); });
  }
  for (auto& [index, response] : responses) candidates[index].bundle_count = response.get().server().bundle_count();
  return candidates;
}

}  // namespace stackbond::lab
