#include "lab/hosts/run_leader.h"

namespace stackbond::lab {
namespace {

constexpr Duration status_lifetime = 2s;
constexpr Duration publish_timeout = 3s;
// Lets every process learn time 0 despite a lost probe, and lets a site host build its sites.
constexpr Duration start_delay = 1500ms;
constexpr Duration start_delay_per_site = 100us;

}  // namespace

RunLeader::RunLeader(const HostRun& run) : run_(run), socket_(run, [this](Probe& probe) { answer_probe(probe); }) {
  for (const HostRole role : std::span(all_host_roles).subspan(1)) {
    for (size_t index = 0; index < run.get_addresses(role).size(); ++index) hosts_[{role, index}] = {};
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) socket_.receive_probes(read_monotonic_clock() + 50ms);
  });
}

std::vector<HostId> RunLeader::list_unready_hosts() const {
  const std::scoped_lock lock(mutex_);
  const TimePoint oldest_time = read_monotonic_clock() - status_lifetime;
  std::vector<HostId> ids;
  for (const auto& [id, status] : hosts_) {
    if (!status.probe.is_ready || status.probe_time < oldest_time) ids.push_back(id);
  }
  return ids;
}

TimePoint RunLeader::start_run() {
  const auto site_count = static_cast<int64_t>(run_.plan.sites.size() / run_.get_addresses(HostRole::sites).size());
  const std::scoped_lock lock(mutex_);
  phase_ = RunPhase::running;
  return start_time_ = read_monotonic_clock() + start_delay + site_count * start_delay_per_site;
}

void RunLeader::publish_phase(RunPhase phase) {
  {
    const std::scoped_lock lock(mutex_);
    phase_ = phase;
  }
  const TimePoint deadline = read_monotonic_clock() + publish_timeout;
  while (!has_informed_hosts(phase) && read_monotonic_clock() < deadline) std::this_thread::sleep_for(20ms);
}

bool RunLeader::has_informed_hosts(RunPhase phase) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(hosts_, [&](const auto& host) {
    return host.second.probe.phase >= (host.first.role == HostRole::sites ? RunPhase::counters_read : phase);
  });
}

RunLeader::SiteProgress RunLeader::take_site_progress() {
  const std::scoped_lock lock(mutex_);
  SiteProgress progress{.lag = std::exchange(recent_lag_, {})};
  for (const auto& [id, status] : hosts_) progress.connected_count += status.probe.connected_site_count;
  return progress;
}

void RunLeader::answer_probe(Probe& probe) {
  const std::scoped_lock lock(mutex_);
  const auto host = hosts_.find({probe.role, probe.index});
  if (probe.is_reply || host == hosts_.end()) return;
  const TimePoint now = read_monotonic_clock();
  probe.phase = phase_;
  probe.run_id = run_id_;
  probe.observer_time_us = now.time_since_epoch().count();
  probe.start_time_us = start_time_.time_since_epoch().count();
  host->second = {now, probe};
  recent_lag_ = std::max(recent_lag_, Duration(probe.recent_lag_us));
}

}  // namespace stackbond::lab
