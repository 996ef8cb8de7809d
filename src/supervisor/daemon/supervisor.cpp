#include "supervisor/daemon/supervisor.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "ledger/etcd/disk_witness.h"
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
// The cause is examined after this many consecutive runs that etcd itself ended sooner than stable_run_time.
constexpr int max_failure_count = 3;
constexpr Duration stable_run_time = 10s;
// The pause between attempts while etcd fails for another cause than its data.
constexpr Duration failure_retry_interval = 2s;
static_assert(witness_timeout >= 1s + 2 * etcd::witness_report_interval, "a client notices a lost quorum after 1 s");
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
    etcd::merge_disk_versions(received_evidence_.witnessed_state, request.witnessed_state());
    received_evidence_.is_start_forced |= request.forces_start() && status_.state() == "waiting_for_peers";
    const TimePoint now = read_monotonic_clock();
    if (request.has_witnessed_state()) last_report_time_ = now;
    status_.set_has_waiting_client(now < last_report_time_ + witness_timeout);
    return status_;
  }

  void poll_member() {
    const Evidence evidence = collect_evidence();
    apply_requested_cluster();
    if (etcd_) check_etcd(evidence);
    if (!etcd_) try_start_etcd(evidence);
    if (etcd_) {
      record_peer_disks(state_, evidence.peers);
      ++(*state_.mutable_disk_versions())[config_.endpoint];
      disk_.write_state(state_);
      if (etcd_->get_phase() != state_.cluster().phase()) start_etcd();
    }
    publish_status();
    if (!etcd_ || etcd_->get_phase() != OPEN) return;
    if (activity_ == "etcd_failing" && read_monotonic_clock() >= state_change_time_ + failure_retry_interval)
      set_activity("starting", "etcd runs");
    if (activity_ != "voter") promote_member();
    if (activity_ == "voter") store_disk_state();
  }

  Evidence collect_evidence() {
    const auto statuses = client_.call_supervisors({}, peer_query_timeout);
    const std::lock_guard lock(mutex_);
    Evidence evidence = received_evidence_;
    received_evidence_.is_start_forced = false;
    for (const auto& [endpoint, status] : statuses) {
      if (endpoint != config_.endpoint) evidence.peers[endpoint] = status.disk();
    }
    return evidence;
  }

  // The members together write once per poll_interval, and each write has the versions of all disks.
  void store_disk_state() {
    const TimePoint now = read_monotonic_clock();
    if (now < next_store_time_) return;
    next_store_time_ = now + poll_interval * std::ssize(config_.ledger.endpoints);
    client_.store_disk_state(config_.endpoint, state_, peer_query_timeout);
  }

  void apply_requested_cluster() {
    std::unique_lock lock(mutex_);
    const Cluster cluster = std::exchange(requested_cluster_, {});
    lock.unlock();
    if (cluster.phase() == OPEN) {
      if (cluster.generation() == state_.cluster().generation()) *state_.mutable_cluster() = cluster;
    } else if (cluster.generation() > state_.cluster().generation()) {
      spdlog::info("creating a new cluster: generation={}", cluster.generation());
      start_with_empty_disk(cluster, 0, {});
    }
  }

  void check_etcd(const Evidence& evidence) {
    const std::optional<int> exit_status = etcd_->poll_exit_status();
    if (!exit_status && !is_disk_stale(config_.endpoint, state_, evidence)) return;
    if (exit_status) spdlog::error("etcd has ended: exit_status={}", *exit_status);
    const TimePoint now = read_monotonic_clock();
    // A signal, such as the kernel's when memory runs out, says nothing about the data.
    const bool is_failure = exit_status && *exit_status < signal_status_base;
    failure_count_ = is_failure && now - state_change_time_ < stable_run_time ? failure_count_ + 1 : 0;
    retry_time_ = now + (1 + std::min(failure_count_, max_failure_count)) * poll_interval;
    etcd_.reset();
    {
      const std::lock_guard lock(mutex_);
      etcd::merge_disk_versions(received_evidence_.witnessed_state, state_);
    }
    state_ = disk_.read_state();
    state_change_time_ = now;
  }

  void try_start_etcd(const Evidence& evidence) {
    const TimePoint now = read_monotonic_clock();
    if (now < retry_time_) return;
    // The only evidence that the disk is old may be with a process that is about to fail.
    if (is_disk_stale(config_.endpoint, state_, evidence)) discard_disk();
    switch (
        decide_start(config_.endpoint, state_, evidence, config_.ledger.endpoints.size(), now - state_change_time_)) {
      case StartDecision::wait_for_bootstrap:
        return set_activity("empty", "waiting for `stackbondctl ledger bootstrap`, a restore or the peers");
      case StartDecision::wait_for_peers:
        return set_activity("waiting_for_peers", "no peer or running server has shown yet that this disk is current");
      case StartDecision::start_as_voter:
        if (detect_host_failure()) return;
        // The last of these failures lies between two successful trial runs, so only the data explains it.
        if (failure_count_ > max_failure_count && try_rejoin(evidence)) return;
        return start_etcd();
      case StartDecision::rejoin_as_learner:
        if (!detect_host_failure()) try_rejoin(evidence);
    }
  }

  // Returns true if etcd's repeated failures have another cause than its data, such as a flag, a certificate, a port in
  // use or a full file system. The member then keeps its data and its vote.
  bool detect_host_failure() {
    if (failure_count_ < max_failure_count) return false;
    if (query_etcd_release(config_) < state_.etcd_release()) {
      set_activity("etcd_failing", "etcd_program is older than the etcd that wrote the data, which is kept");
    } else if (!can_etcd_run(config_, disk_.get_scratch_directory(), state_.cluster())) {
      set_activity("etcd_failing", "etcd also fails without the data, which is kept; its own message has the cause");
    } else {
      return false;
    }
    retry_time_ = read_monotonic_clock() + failure_retry_interval;
    failure_count_ = 0;
    return true;
  }

  bool try_rejoin(const Evidence& evidence) {
    std::string members;
    try {
      if (client_.remove_member(config_.endpoint)) discard_disk();
      members = client_.add_learner(config_.endpoint);
    } catch (const std::runtime_error& error) {
      set_activity("waiting_for_quorum", error.what());
      failure_count_ = 0;
      return state_.cluster().generation() == 0;
    }
    const Cluster cluster = get_newest_cluster(evidence.peers);
    const uint64_t version = get_witnessed_version(config_.endpoint, cluster.generation(), evidence);
    start_with_empty_disk(cluster, version + new_disk_version_gap, {members, /*is_cluster_running=*/true});
    set_activity("learner", "catching up without a vote");
    return true;
  }

  void discard_disk() {
    if (state_.cluster().generation() == 0) return;
    spdlog::warn("the data directory is old or damaged, and this member will not vote with it");
    disk_.archive_data();
    state_.Clear();
  }

  void start_with_empty_disk(const Cluster& cluster, uint64_t version, const EtcdMembership& membership) {
    etcd_.reset();
    disk_.archive_data();
    state_.Clear();
    *state_.mutable_cluster() = cluster;
    (*state_.mutable_disk_versions())[config_.endpoint] = version;
    disk_.write_state(state_);
    failure_count_ = std::min(failure_count_, 1);
    start_etcd(membership);
  }

  void start_etcd(const EtcdMembership& membership = {}) {
    etcd_.emplace(config_, disk_.get_etcd_directory(), state_.cluster(), membership);
    state_change_time_ = read_monotonic_clock();
    if (activity_ != "etcd_failing") set_activity("starting", "etcd runs");
  }

  // Runs after every start, because the previous process may have ended as a learner.
  void promote_member() {
    try {
      if (!client_.has_quorum_at(config_.endpoint)) return client_.promote_member(config_.endpoint);
      state_.set_etcd_release(std::max(state_.etcd_release(), etcd_->get_release()));
      set_activity("voter", "the ledger has a quorum");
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
  TimePoint retry_time_ = distant_past;
  TimePoint next_store_time_ = distant_past;
  std::string activity_;

  // Shared with gRPC's threads.
  std::mutex mutex_;
  Status status_;
  Cluster requested_cluster_;
  // Without the peers.
  Evidence received_evidence_;
  TimePoint last_report_time_ = distant_past;
  SupervisorService service_;
};

}  // namespace

void run_supervisor(const SupervisorConfig& config, int termination_descriptor) {
  Supervisor(config).run(termination_descriptor);
}

}  // namespace stackbond::supervisor
