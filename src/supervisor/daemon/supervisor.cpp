#include "supervisor/daemon/supervisor.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "net/service_notifier.h"
#include "supervisor/daemon/etcd_process.h"
#include "supervisor/daemon/member_disk.h"
#include "supervisor/daemon/supervisor_service.h"
#include "supervisor/member_client.h"
#include "supervisor/start_decision.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration poll_interval = 200ms;
constexpr Duration peer_query_timeout = 500ms;
// etcd's data counts as damaged after this many consecutive runs that each ended sooner than stable_run_time.
constexpr int max_failure_count = 3;
constexpr Duration stable_run_time = 10s;
// A new disk starts this far above the witnessed version, which a peer that is down may know slightly higher.
constexpr uint64_t new_disk_version_gap = 1'000'000;

class Supervisor {
 public:
  explicit Supervisor(const SupervisorConfig& config)
      : config_(config),
        disk_(config.data_directory),
        state_(disk_.read_state()),
        client_(config.ledger),
        status_(make_status()),
        service_(config, std::bind_front(&Supervisor::handle_request, this)) {}

  void run(int termination_descriptor) {
    EventLoop loop;
    const ServiceNotifier service_notifier(loop);
    bool is_running = true;
    loop.add_descriptor(termination_descriptor, [&] { is_running = false; });
    while (is_running) {
      poll_member();
      loop.run_once(read_monotonic_clock() + poll_interval);
    }
  }

 private:
  Status handle_request(const Request& request) {
    const std::lock_guard lock(mutex_);
    if (request.has_cluster()) requested_cluster_ = request.cluster();
    return status_;
  }

  void poll_member() {
    const PeerDisks peers = query_peers();
    apply_requested_cluster();
    if (etcd_) check_etcd(peers);
    if (!etcd_) try_start_etcd(peers);
    if (etcd_) {
      record_peer_disks(state_, peers);
      ++(*state_.mutable_disk_versions())[config_.endpoint];
      disk_.write_state(state_);
      if (etcd_->get_phase() != state_.cluster().phase()) start_etcd();
    }
    publish_status();
    if (etcd_ && etcd_->get_phase() == OPEN && activity_ != "voter") promote_member();
  }

  PeerDisks query_peers() {
    PeerDisks peers;
    for (const auto& [endpoint, status] : client_.call_supervisors({}, peer_query_timeout)) {
      if (endpoint != config_.endpoint) peers[endpoint] = status.disk();
    }
    return peers;
  }

  void apply_requested_cluster() {
    std::unique_lock lock(mutex_);
    const Cluster cluster = std::exchange(requested_cluster_, {});
    lock.unlock();
    if (cluster.phase() == OPEN) {
      if (cluster.generation() == state_.cluster().generation()) *state_.mutable_cluster() = cluster;
    } else if (cluster.generation() > state_.cluster().generation()) {
      spdlog::info("creating a new cluster: generation={}", cluster.generation());
      start_with_empty_disk(cluster, 0, std::nullopt);
    }
  }

  void check_etcd(const PeerDisks& peers) {
    const std::optional<int> exit_status = etcd_->poll_exit_status();
    if (exit_status == exec_failure_status) throw std::runtime_error("cannot execute " + config_.etcd_program);
    if (!exit_status && !is_disk_stale(config_.endpoint, state_, peers)) return;
    if (exit_status) spdlog::error("etcd has ended: exit_status={}", *exit_status);
    const TimePoint now = read_monotonic_clock();
    failure_count_ = now - state_change_time_ < stable_run_time ? failure_count_ + 1 : 0;
    etcd_.reset();
    state_ = disk_.read_state();
    state_change_time_ = now;
  }

  void try_start_etcd(const PeerDisks& peers) {
    const Duration elapsed_time = read_monotonic_clock() - state_change_time_;
    if (elapsed_time < std::min(failure_count_, max_failure_count) * poll_interval) return;
    switch (decide_start(config_.endpoint, state_, peers, config_.ledger.endpoints.size(), elapsed_time)) {
      case StartDecision::wait_for_bootstrap:
        return set_activity("empty", "waiting for `stackbondctl ledger bootstrap`, a restore or the peers");
      case StartDecision::wait_for_peers:
        return set_activity("waiting_for_peers", "too few peers answer to show that this disk is current");
      case StartDecision::start_as_voter:
        if (failure_count_ >= max_failure_count && try_rejoin(peers)) return;
        return start_etcd();
      case StartDecision::rejoin_as_learner:
        // The only evidence that the disk is old may be on a peer that is about to fail.
        discard_disk();
        try_rejoin(peers);
    }
  }

  bool try_rejoin(const PeerDisks& peers) {
    std::string members;
    try {
      if (client_.remove_member(config_.endpoint)) discard_disk();
      members = client_.add_learner(config_.endpoint);
    } catch (const std::runtime_error& error) {
      set_activity("waiting_for_quorum", error.what());
      return state_.cluster().generation() == 0;
    }
    const Cluster cluster = get_newest_cluster(peers);
    const uint64_t version = get_witnessed_version(config_.endpoint, cluster.generation(), peers);
    start_with_empty_disk(cluster, version + new_disk_version_gap, members);
    set_activity("learner", "catching up without a vote");
    return true;
  }

  void discard_disk() {
    if (state_.cluster().generation() == 0) return;
    spdlog::warn("the data directory is old or damaged, and this member will not vote with it");
    disk_.archive_data();
    state_.Clear();
  }

  void start_with_empty_disk(const Cluster& cluster, uint64_t version, const std::optional<std::string>& members) {
    etcd_.reset();
    disk_.archive_data();
    state_.Clear();
    *state_.mutable_cluster() = cluster;
    (*state_.mutable_disk_versions())[config_.endpoint] = version;
    disk_.write_state(state_);
    failure_count_ = std::min(failure_count_, 1);
    start_etcd(members);
  }

  void start_etcd(const std::optional<std::string>& existing_members = std::nullopt) {
    etcd_.emplace(config_, disk_.get_etcd_directory(), state_.cluster(), existing_members);
    state_change_time_ = read_monotonic_clock();
    set_activity("starting", "etcd runs");
  }

  // Runs after every start, because the previous process may have ended as a learner.
  void promote_member() {
    try {
      if (client_.has_quorum_at(config_.endpoint)) return set_activity("voter", "the ledger has a quorum");
      client_.promote_member(config_.endpoint);
    } catch (const std::runtime_error& error) {
      spdlog::debug("{}", error.what());
    }
  }

  void set_activity(const std::string& activity, std::string_view detail) {
    if (std::exchange(activity_, activity) != activity) spdlog::info("{}: state={}", detail, activity);
  }

  // A version is published only after it is on the disk.
  void publish_status() {
    const std::lock_guard lock(mutex_);
    status_ = make_status();
  }

  [[nodiscard]] Status make_status() const {
    Status status;
    *status.mutable_disk() = state_;
    status.set_state(activity_.empty() ? "waiting_for_peers" : activity_);
    return status;
  }

  const SupervisorConfig& config_;
  MemberDisk disk_;
  DiskState state_;
  MemberClient client_;
  std::optional<EtcdProcess> etcd_;
  // When etcd last started or ended.
  TimePoint state_change_time_ = read_monotonic_clock();
  int failure_count_ = 0;
  std::string activity_;

  // Shared with gRPC's threads.
  std::mutex mutex_;
  Status status_;
  Cluster requested_cluster_;
  SupervisorService service_;
};

}  // namespace

void run_supervisor(const SupervisorConfig& config, int termination_descriptor) {
  Supervisor(config).run(termination_descriptor);
}

}  // namespace stackbond::supervisor
