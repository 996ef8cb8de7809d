#include "supervisor/daemon/supervisor.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "ledger/etcd/disk_witness.h"
#include "net/service_notifier.h"
#include "supervisor/daemon/database_monitor.h"
#include "supervisor/daemon/etcd_process.h"
#include "supervisor/daemon/ledger_saver.h"
#include "supervisor/daemon/member_disk.h"
#include "supervisor/daemon/supervisor_service.h"
#include "supervisor/daemon/usage_store.h"
#include "supervisor/disk_comparison.h"
#include "supervisor/member_client.h"
#include "supervisor/member_files.h"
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
// etcd is restarted after so many consecutive queries without an answer, which take about 20 s.
constexpr int max_unanswered_query_count = 20;
// A learner is removed if its supervisor has not reported a running etcd for this long. It covers a restart.
constexpr Duration learner_timeout = 10s;
// A new disk starts this far above the witnessed version, which a peer that is down may know slightly higher.
constexpr uint64_t new_disk_version_gap = 1'000'000;

class Supervisor {
 public:
  explicit Supervisor(const SupervisorConfig& config)
      : config_(config),
        disk_(config.data_directory),
        state_(disk_.read_state()),
        client_(config.ledger),
        database_monitor_(config),
        ledger_saver_(config, disk_),
        usage_store_(config, disk_.get_usage_directory()),
        status_(make_status()),
        service_(config, std::bind_front(&Supervisor::handle_request, this)) {}

  void run(int termination_descriptor) {
    EventLoop loop;
    const ServiceNotifier service_notifier(loop);
    bool is_running = true;
    loop.add_descriptor(termination_descriptor, [&] { is_running = false; });
    while (is_running) {
      try {
        poll_member();
      } catch (const std::system_error& error) {
        handle_disk_error(error);
      }
      loop.run_once(read_monotonic_clock() + poll_interval);
    }
  }

 private:
  Status handle_request(const Request& request) {
    Status status = record_request(request);
    try {
      if (request.has_file()) handle_file_request(request.file(), *status.mutable_file());
    } catch (const std::runtime_error& error) {
      status.mutable_file()->set_error(error.what());
    }
    return status;
  }

  void handle_file_request(const FileRequest& request, FileResponse& response) {
    if (request.name().empty()) {
      for (const std::string& name : usage_store_.list_files()) response.add_names(name);
      return;
    }
    if (request.has_content()) return usage_store_.store_file(request.name(), request.content());
    const std::filesystem::path path = request.name() == saved_ledger_file_name
                                           ? disk_.get_saved_ledger_path()
                                           : usage_store_.get_file_path(request.name());
    if (auto content =
            read_file_part(path, request.offset(), std::min<uint64_t>(request.max_size(), max_usage_file_size)))
      response.set_content(std::move(*content));
  }

  Status record_request(const Request& request) {
    const std::lock_guard lock(mutex_);
    if (request.has_cluster()) cluster_request_ = request;
    etcd::merge_disk_versions(received_evidence_.witnessed_state, request.witnessed_state());
    received_evidence_.is_start_forced |= request.forces_start() && status_.state() == "waiting_for_peers";
    const TimePoint now = read_monotonic_clock();
    if (request.has_witnessed_state()) last_report_time_ = now;
    status_.set_has_waiting_client(now < last_report_time_ + witness_timeout);
    status_.set_witnessed_generation(received_evidence_.witnessed_state.cluster().generation());
    return status_;
  }

  // A member must not vote while its disk version cannot advance.
  void handle_disk_error(const std::system_error& error) {
    etcd_.reset();
    reload_state();
    retry_time_ = read_monotonic_clock() + failure_retry_interval;
    set_activity("etcd_failing", error.what());
    publish_status();
  }

  void poll_member() {
    const Evidence evidence = collect_evidence();
    apply_requested_cluster();
    if (etcd_) check_etcd(evidence);
    if (!etcd_ && !ledger_saver_.is_running()) try_start_etcd(evidence);
    if (etcd_) {
      record_peer_disks(state_, evidence.peers);
      ++(*state_.mutable_disk_versions())[config_.endpoint];
      const TimePoint write_time = read_monotonic_clock();
      disk_.write_state(state_);
      disk_comparison_.record_write(read_monotonic_clock() - write_time);
      if (etcd_->get_phase() == OPEN) check_database(evidence);
      if (etcd_ && etcd_->get_client_port() != get_client_port()) start_etcd();
    }
    publish_status();
    if (!etcd_ || etcd_->get_phase() != OPEN) return;
    if (activity_ == "etcd_failing" && read_monotonic_clock() >= state_change_time_ + failure_retry_interval)
      set_activity("starting", "etcd runs");
    usage_store_.poll(read_monotonic_clock());
    if (activity_ != "voter") promote_member();
    if (activity_ == "voter") {
      transfer_slow_leadership();
      store_disk_state();
    }
    stop_hung_etcd();
  }

  // Every commit waits for the leader's disk, but for no follower's beyond a quorum.
  void transfer_slow_leadership() {
    const std::optional<std::string> endpoint = disk_comparison_.find_faster_leader(get_member_count());
    if (endpoint && client_.transfer_leadership(config_.endpoint, *endpoint, peer_query_timeout)) {
      spdlog::warn("the disk is slow, so another member now leads: write_duration_ms={} leader={}",
                   disk_comparison_.get_write_duration_ms(), *endpoint);
    }
  }

  void stop_hung_etcd() {
    if (client_.is_responsive(config_.endpoint, etcd_->get_client_port(), peer_query_timeout)) {
      unanswered_query_count_ = 0;
    } else if (unanswered_query_count_ && ++*unanswered_query_count_ >= max_unanswered_query_count) {
      spdlog::error("etcd does not answer, and is restarted: query_count={}", max_unanswered_query_count);
      etcd_.reset();
      reload_state();
    }
  }

  Evidence collect_evidence() {
    const auto statuses = client_.call_supervisors({}, peer_query_timeout);
    disk_comparison_.record_statuses(statuses);
    const std::lock_guard lock(mutex_);
    Evidence evidence = received_evidence_;
    received_evidence_.is_start_forced = false;
    for (const auto& [endpoint, status] : statuses) {
      if (endpoint == config_.endpoint) continue;
      evidence.peers[endpoint] = status.disk();
      if (status.state() == "voter") evidence.voter_endpoints.insert(endpoint);
      if (status.state() == "voter" || status.state() == "learner" || status.state() == "starting")
        peer_running_times_[endpoint] = read_monotonic_clock();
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
    const Request request = std::exchange(cluster_request_, {});
    lock.unlock();
    const Cluster& cluster = request.cluster();
    if (cluster.phase() == OPEN) {
      if (cluster.generation() == state_.cluster().generation()) *state_.mutable_cluster() = cluster;
    } else if (cluster.generation() > state_.cluster().generation() && may_replace_cluster(request, state_.cluster())) {
      if (cluster.phase() == RESTORING ? !try_save_keys(cluster.generation()) : ledger_saver_.is_running()) return;
      spdlog::info("creating a new cluster: generation={}", cluster.generation());
      start_with_empty_disk(cluster, 0, {});
    }
  }

  // Returns true once the restore that creates the cluster `generation` may replace the data.
  bool try_save_keys(uint64_t generation) {
    // Without a valid state file, only the saved keys of an unfinished restore show that.
    const bool is_staged =
        state_.cluster().generation() != 0 ? state_.cluster().phase() != OPEN : exists(disk_.get_saved_ledger_path());
    if (is_staged || !disk_.has_etcd_log()) return !ledger_saver_.is_running();
    if (!ledger_saver_.is_started()) {
      // A voter's log may have confirmed entries that it has not applied. A learner's data cannot run alone.
      if (etcd_ && (!is_data_copy_ || unanswered_query_count_ != 0)) {
        etcd_.reset();
        reload_state();
      }
      ledger_saver_.start_save(generation, etcd_ ? std::optional(etcd_->get_client_port()) : std::nullopt);
    }
    return ledger_saver_.poll_save(generation);
  }

  void check_etcd(const Evidence& evidence) {
    const std::optional<int> exit_status = etcd_->poll_exit_status();
    if (!exit_status && !is_disk_stale(config_.endpoint, state_, evidence, get_member_count()) &&
        !is_staged_cluster_obsolete(evidence))
      return;
    if (exit_status) spdlog::error("etcd has ended: exit_status={}", *exit_status);
    const TimePoint now = read_monotonic_clock();
    // A signal, such as the kernel's when memory runs out, says nothing about the data.
    const bool is_failure = exit_status && *exit_status < signal_status_base;
    failure_count_ = is_failure && now - state_change_time_ < stable_run_time ? failure_count_ + 1 : 0;
    retry_time_ = now + (1 + std::min(failure_count_, max_failure_count)) * poll_interval;
    etcd_.reset();
    reload_state();
    if (is_failure && state_.cluster().generation() == 0) {
      set_activity("etcd_failing", "etcd fails with an empty directory; its own message has the cause");
      retry_time_ = now + failure_retry_interval;
    }
  }

  // True if this member has staged a cluster while the others have opened another one.
  bool is_staged_cluster_obsolete(const Evidence& evidence) {
    const auto is_in_other_majority = [&](const auto& peer) {
      const uint64_t generation = peer.second.cluster().generation();
      return generation != state_.cluster().generation() &&
             has_voting_majority(generation, evidence, get_member_count());
    };
    // A member remains in the state "voter" after it has lost its quorum.
    return state_.cluster().phase() != OPEN && std::ranges::any_of(evidence.peers, is_in_other_majority) &&
           client_.has_quorum();
  }

  // Call this after etcd has ended. This process then is a witness of the versions that it has published.
  void reload_state() {
    {
      const std::lock_guard lock(mutex_);
      if (status_.disk().cluster().phase() == OPEN)
        etcd::merge_disk_versions(received_evidence_.witnessed_state, status_.disk());
    }
    state_ = disk_.read_state();
    state_change_time_ = read_monotonic_clock();
  }

  void check_database(const Evidence& evidence) {
    database_monitor_.poll(etcd_->get_client_port(), read_monotonic_clock());
    if (database_monitor_.get_verdict() == DatabaseVerdict::damaged) {
      spdlog::error("the database differs from that of a majority of the members");
      etcd_.reset();
      reload_state();
      discard_disk();
      set_activity("waiting_for_quorum", "the data must be copied from the other members");
    } else if (database_monitor_.is_finished() || !have_peers_quorum(evidence)) {
      is_database_unchecked_ = false;
    }
  }

  [[nodiscard]] bool have_peers_quorum(const Evidence& evidence) const {
    return has_voting_majority(state_.cluster().generation(), evidence, get_member_count());
  }

  [[nodiscard]] Port get_client_port() const {
    return state_.cluster().phase() == OPEN && !is_database_unchecked_ ? Port::client : Port::staging;
  }

  [[nodiscard]] size_t get_member_count() const { return config_.ledger.endpoints.size(); }

  void try_start_etcd(const Evidence& evidence) {
    const TimePoint now = read_monotonic_clock();
    if (now < retry_time_) return;
    // The only evidence that the disk is old may be with a process that is about to fail.
    if (is_disk_stale(config_.endpoint, state_, evidence, get_member_count())) discard_disk();
    switch (decide_start(config_.endpoint, state_, evidence, get_member_count(), now - state_change_time_)) {
      case StartDecision::wait_for_bootstrap:
        return set_activity("empty", "waiting for `stackbondctl ledger bootstrap`, a restore or the peers");
      case StartDecision::wait_for_peers:
        return set_activity("waiting_for_peers", "no peer or running server has shown yet that this disk is current");
      case StartDecision::wait_for_operator:
        return set_activity(
            "conflict", fmt::format("its disk and that of {} belong to different ledgers",
                                    *find_conflicting_peer(config_.endpoint, state_, evidence, get_member_count())));
      case StartDecision::start_as_voter:
        // This finds a full file system before etcd does.
        disk_.write_state(state_);
        if (detect_host_failure()) return;
        // The last of these failures lies between two successful trial runs, so only the data explains it.
        if (failure_count_ > max_failure_count && try_rejoin(evidence)) return;
        is_database_unchecked_ &= have_peers_quorum(evidence);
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

  // Returns false if the member should try its own data again.
  bool try_rejoin(const Evidence& evidence) {
    std::string members;
    Cluster cluster;
    try {
      const auto peer = evidence.peers.find(client_.find_quorum_without(config_.endpoint));
      if (peer == evidence.peers.end()) throw std::runtime_error("the supervisor of a running member does not answer");
      cluster = peer->second.cluster();
      const bool is_allowed = check_admission(cluster);
      discard_disk();
      if (!is_allowed) {
        set_activity("removed", "`ledger remove-member` has removed it, and `ledger add-member` lets it return");
        failure_count_ = 0;
        return true;
      }
      client_.remove_member(config_.endpoint);
      remove_failed_learner();
      members = client_.add_learner(config_.endpoint);
    } catch (const std::system_error&) {
      throw;
    } catch (const std::runtime_error& error) {
      set_activity("waiting_for_quorum", error.what());
      failure_count_ = 0;
      return state_.cluster().generation() == 0;
    }
    const uint64_t version = get_witnessed_version(config_.endpoint, cluster.generation(), evidence);
    start_with_empty_disk(cluster, version + new_disk_version_gap, {members, /*is_cluster_running=*/true});
    is_data_copy_ = true;
    usage_store_.request_synchronization();
    set_activity("learner", "catching up without a vote");
    return true;
  }

  // etcd admits one learner at a time. A removed one has had no vote, and adds itself again when it returns.
  void remove_failed_learner() {
    for (const std::string& endpoint : client_.list_learner_endpoints(config_.endpoint)) {
      const TimePoint now = read_monotonic_clock();
      if (now < peer_running_times_.try_emplace(endpoint, now).first->second + learner_timeout) continue;
      // An earlier release adds a learner without this key.
      if (client_.read_admission(endpoint).empty()) client_.write_admission(endpoint, admitted_value);
      if (client_.remove_member(endpoint)) spdlog::warn("removed a learner that does not run: endpoint={}", endpoint);
    }
  }

  // Returns whether this member may join `cluster`, and records that, because the evidence ends with its data.
  bool check_admission(const Cluster& cluster) {
    const std::string admission = client_.read_admission(config_.endpoint);
    if (admission == admitted_value) return true;
    // A restore changes the generation, and its backup may be older than the removal.
    const DiskState disk = state_.cluster().generation() == 0 ? disk_.read_discarded_state() : state_;
    const bool knows_peer = std::ranges::any_of(config_.ledger.endpoints, [&](const std::string& endpoint) {
      return endpoint != config_.endpoint && disk.disk_versions().contains(endpoint);
    });
    const bool was_member =
        admission == removed_value || disk.cluster().generation() == cluster.generation() || knows_peer;
    const bool is_allowed = !was_member || client_.has_member(config_.endpoint);
    const std::string_view value = is_allowed ? admitted_value : removed_value;
    if (value != admission) client_.write_admission(config_.endpoint, value);
    return is_allowed;
  }

  void discard_disk() {
    if (state_.cluster().generation() == 0) return;
    spdlog::warn("the data directory is old, damaged or of another ledger, and this member will not vote with it");
    disk_.write_discarded_state(state_);
    clear_disk();
  }

  void clear_disk() {
    // Archives of a learner that fails again and again would fill the file system.
    std::exchange(is_data_copy_, false) ? disk_.delete_data() : disk_.archive_data();
    state_.Clear();
    is_database_unchecked_ = false;
  }

  void start_with_empty_disk(const Cluster& cluster, uint64_t version, const EtcdMembership& membership) {
    etcd_.reset();
    clear_disk();
    *state_.mutable_cluster() = cluster;
    (*state_.mutable_disk_versions())[config_.endpoint] = version;
    disk_.write_state(state_);
    failure_count_ = std::min(failure_count_, 1);
    start_etcd(membership);
  }

  void start_etcd(const EtcdMembership& membership = {}) {
    // A database that has just been compared needs no second comparison.
    if (!etcd_) database_monitor_.reset();
    unanswered_query_count_.reset();
    etcd_.emplace(config_, disk_.get_etcd_directory(), state_.cluster(), membership, get_client_port());
    state_change_time_ = read_monotonic_clock();
    if (activity_ != "etcd_failing") set_activity("starting", "etcd runs");
  }

  // Runs after every start, because the previous process may have ended as a learner.
  void promote_member() {
    if (is_data_copy_ && !usage_store_.is_synchronized()) return;
    try {
      if (!client_.has_quorum_at(config_.endpoint)) return client_.promote_member(config_.endpoint);
      state_.set_etcd_release(std::max(state_.etcd_release(), etcd_->get_release()));
      is_data_copy_ = false;
      set_activity("voter", "the ledger has a quorum");
      remove(disk_.get_saved_ledger_path());
    } catch (const std::runtime_error& error) {
      spdlog::debug("{}", error.what());
    }
  }

  void set_activity(const std::string& activity, std::string_view detail) {
    activity_detail_ = detail;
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
    if (activity_ == "conflict" || activity_ == "removed" || activity_ == "etcd_failing") {
      status.set_warning(activity_detail_);
    } else if (etcd_ && database_monitor_.get_verdict() == DatabaseVerdict::disputed) {
      status.set_warning("its database differs from another member's, and no majority shows which one is damaged");
    } else {
      status.set_warning(ledger_saver_.get_error().empty() ? usage_store_.get_warning() : ledger_saver_.get_error());
    }
    status.set_saved_key_count(ledger_saver_.get_progress_count());
    status.set_zone(config_.zone);
    status.set_write_duration_ms(disk_comparison_.get_write_duration_ms());
    status.set_database_size(disk_.get_database_size());
    return status;
  }

  const SupervisorConfig& config_;
  MemberDisk disk_;
  DiskState state_;
  MemberClient client_;
  DiskComparison disk_comparison_;
  DatabaseMonitor database_monitor_;
  LedgerSaver ledger_saver_;
  UsageStore usage_store_;
  std::optional<EtcdProcess> etcd_;
  // While the others have a quorum, the data that this process has found serves no client before it is compared.
  bool is_database_unchecked_ = true;
  // The data came from the other members, and has not voted.
  bool is_data_copy_ = false;
  // When etcd last started or ended.
  TimePoint state_change_time_ = read_monotonic_clock();
  int failure_count_ = 0;
  // Nothing until its first answer, because a starting etcd answers only once it has a quorum.
  std::optional<int> unanswered_query_count_;
  // By endpoint, when a peer last reported a running etcd, or else when it was first seen as a learner.
  std::map<std::string, TimePoint> peer_running_times_;
  TimePoint retry_time_ = distant_past;
  TimePoint next_store_time_ = distant_past;
  std::string activity_;
  std::string activity_detail_;

  // Shared with gRPC's threads.
  std::mutex mutex_;
  Status status_;
  Request cluster_request_;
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
