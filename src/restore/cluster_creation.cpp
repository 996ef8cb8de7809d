#include "restore/cluster_creation.h"

#include <fmt/ranges.h>

#include <thread>

#include "ledger/etcd/member_ports.h"
#include "supervisor/start_decision.h"

namespace stackbond {
namespace {

// etcd indexes every key before it answers, and reports no progress. It reads about ten times as much on an idle host.
constexpr uint64_t min_opened_bytes_per_second = 2 << 20;

}  // namespace

ClusterCreation::ClusterCreation(const EtcdOptions& options, Duration timeout)
    : options_(options), timeout_(timeout), client_(options) {
  wait_for_members({});
  supervisor::GenerationList& replaceable = *request_.mutable_replaceable();
  for (const auto& [endpoint, status] : statuses_) {
    const supervisor::Cluster& cluster = status.disk().cluster();
    if (cluster.phase() == supervisor::OPEN) replaceable.add_generations(cluster.generation());
  }
}

bool ClusterCreation::poll_quorum() {
  for (const TimePoint deadline = read_monotonic_clock() + get_start_timeout(); !client_.has_quorum();
       wait_for_members({})) {
    if (!has_running_majority() || read_monotonic_clock() >= deadline) return false;
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

// One open member suffices, because the others of its cluster follow it.
bool ClusterCreation::has_running_majority() const {
  return std::ranges::any_of(request_.replaceable().generations(), [this](uint64_t generation) {
    const size_t running_count = std::ranges::count_if(statuses_, [&](const auto& entry) {
      const supervisor::Status& status = entry.second;
      return status.disk().cluster().generation() == generation &&
             (status.state() == "starting" || status.state() == "voter");
    });
    return 2 * running_count > options_.endpoints.size();
  });
}

bool ClusterCreation::has_cluster(supervisor::Phase phase) const {
  return std::ranges::any_of(statuses_, [&](const auto& entry) {
    const supervisor::Cluster& cluster = entry.second.disk().cluster();
    return cluster.generation() != 0 && cluster.phase() == phase;
  });
}

bool ClusterCreation::has_waiting_client() {
  std::this_thread::sleep_for(supervisor::witness_timeout);
  wait_for_members({});
  return std::ranges::any_of(statuses_, [](const auto& entry) { return entry.second.has_waiting_client(); });
}

void ClusterCreation::stage_cluster(supervisor::Phase phase) {
  is_resumed_ = false;
  // The clock orders this cluster after one that only a detached disk remembers.
  const auto time_ms = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  request_.mutable_cluster()->set_generation(std::max(time_ms, get_highest_generation() + 1));
  request_.mutable_cluster()->set_phase(phase);
  // A member whose etcd is stopped before it has stored the member list can never start with that data.
  supervisor::MemberClient staging_client(get_staging_options());
  wait_for_members([&](const std::string& endpoint, const supervisor::Status& status) {
    if (!supervisor::may_replace_cluster(request_, status.disk().cluster()))
      throw std::runtime_error("another command has opened a ledger meanwhile; see `ledger status`");
    // A running server may report a generation from a clock that was ahead.
    if (status.witnessed_generation() > request_.cluster().generation())
      request_.mutable_cluster()->set_generation(status.witnessed_generation() + 1);
    return has_requested_cluster(status) &&
           staging_client.has_quorum_at(get_member_address(endpoint, supervisor::Port::staging));
  });
}

bool ClusterCreation::resume_cluster() {
  const uint64_t generation = get_highest_generation();
  const auto has_staged_cluster = [&](const auto& entry) {
    const supervisor::Cluster& cluster = entry.second.disk().cluster();
    return cluster.generation() == generation && cluster.phase() == supervisor::RESTORING;
  };
  if (!std::ranges::all_of(statuses_, has_staged_cluster)) return false;
  supervisor::MemberClient staging_client(get_staging_options());
  try {
    wait_for_members([&](const std::string& endpoint, const supervisor::Status& /*status*/) {
      return staging_client.has_quorum_at(get_member_address(endpoint, supervisor::Port::staging));
    });
  } catch (const std::runtime_error&) {
    return false;
  }
  request_.mutable_cluster()->set_generation(generation);
  request_.mutable_cluster()->set_phase(supervisor::RESTORING);
  is_resumed_ = true;
  return true;
}

Duration ClusterCreation::get_start_timeout() const {
  uint64_t size = 0;
  for (const auto& [endpoint, status] : statuses_) size = std::max(size, status.database_size());
  return timeout_ + std::chrono::seconds(size / min_opened_bytes_per_second);
}

uint64_t ClusterCreation::get_highest_generation() const {
  uint64_t generation = 0;
  for (const auto& [endpoint, status] : statuses_)
    generation = std::max({generation, status.disk().cluster().generation(), status.witnessed_generation()});
  return generation;
}

bool ClusterCreation::has_requested_cluster(const supervisor::Status& status) const {
  const supervisor::Cluster& cluster = status.disk().cluster();
  return cluster.generation() == request_.cluster().generation() && cluster.phase() == request_.cluster().phase();
}

EtcdOptions ClusterCreation::get_staging_options() const {
  EtcdOptions options = options_;
  for (std::string& endpoint : options.endpoints) endpoint = get_member_address(endpoint, supervisor::Port::staging);
  return options;
}

void ClusterCreation::open_cluster() {
  request_.mutable_cluster()->set_phase(supervisor::OPEN);
  wait_for_members([&](const std::string& /*endpoint*/, const supervisor::Status& status) {
    return has_requested_cluster(status) && status.state() == "voter";
  });
}

void ClusterCreation::wait_for_quorum() {
  wait_for_members(
      [&](const std::string& /*endpoint*/, const supervisor::Status& /*status*/) { return client_.has_quorum(); });
}

void ClusterCreation::wait_for_members(const MemberCondition& is_ready) {
  TimePoint progress_time = read_monotonic_clock();
  while (true) {
    const auto previous_statuses = std::exchange(statuses_, client_.call_supervisors(request_, 1s));
    for (const auto& [endpoint, status] : statuses_) {
      if (previous_statuses.contains(endpoint) && status.warning().empty() &&
          status.saved_key_count() != previous_statuses.at(endpoint).saved_key_count())
        progress_time = read_monotonic_clock();
    }
    std::vector<std::string> causes;
    for (const std::string& endpoint : options_.endpoints) {
      const auto entry = statuses_.find(endpoint);
      if (entry == statuses_.end()) {
        causes.push_back(client_.describe_failure(endpoint, supervisor::Port::supervisor));
      } else if (is_ready && !is_ready(endpoint, entry->second)) {
        const std::string& warning = entry->second.warning();
        causes.push_back(fmt::format("{} is in the state {}{}", endpoint, entry->second.state(),
                                     warning.empty() ? "" : " (" + warning + ")"));
      }
    }
    if (causes.empty()) return;
    const Duration timeout = is_ready ? get_start_timeout() : timeout_;
    if (read_monotonic_clock() >= progress_time + timeout) {
      throw std::runtime_error(fmt::format("every member of the ledger must run; after {} s, {}", to_seconds(timeout),
                                           fmt::join(causes, ", ")));
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace stackbond
