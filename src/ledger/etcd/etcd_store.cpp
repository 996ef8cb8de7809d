#include "ledger/etcd/etcd_store.h"

#include <absl/synchronization/mutex.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "ledger/etcd/commit_queue.h"
#include "ledger/etcd/disk_witness.h"
#include "ledger/etcd/watch_set.h"

namespace stackbond {
namespace {

constexpr Duration error_log_interval = 5s;
// start_watch() returns identifiers from 1.
constexpr WatchId disk_state_watch_id{0};

// Passes callbacks from the I/O thread to the owning thread.
class CallbackQueue {
 public:
  CallbackQueue() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "cannot create an eventfd");
  }
  ~CallbackQueue() { close(descriptor_); }

  void push_callback(std::function<void()> callback) {
    const std::lock_guard lock(mutex_);
    if (callbacks_.empty()) eventfd_write(descriptor_, 1);
    callbacks_.push_back(std::move(callback));
  }

  std::vector<std::function<void()>> take_callbacks() {
    const std::lock_guard lock(mutex_);
    eventfd_t count = 0;
    if (!callbacks_.empty()) eventfd_read(descriptor_, &count);
    return std::exchange(callbacks_, {});
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
  std::mutex mutex_;
  std::vector<std::function<void()>> callbacks_;
};

}  // namespace

struct EtcdStore::State {
  explicit State(const EtcdOptions& options)
      : selector(loop, options, std::bind_front(&State::record_error, this)),
        commits(loop, selector, std::bind_front(&State::post_results, this), options.gathers_transactions),
        watches(loop, selector, std::bind_front(&State::post_update, this)),
        witness(loop, options),
        thread(&State::run_io_thread, this) {
    // stackbond-ledger always requires a client certificate.
    if (options.key_file.empty()) return;
    loop.post_task([this] { watches.start_watch(disk_state_watch_id, std::string(etcd::disk_state_key)); });
  }

  ~State() {
    loop.post_task([this] { is_stopping = true; });
    thread.join();
  }

  void run_io_thread() {
    pthread_setname_np(pthread_self(), "ledger");
    while (!is_stopping) {
      const TimePoint now = read_monotonic_clock();
      const TimePoint deadline = std::min(
          {selector.poll(now), commits.poll(now), watches.poll(now), witness.poll(now, selector.has_quorum(now))});
      page_count.store(watches.get_page_count(), std::memory_order_relaxed);
      cluster_id.store(selector.get_cluster_id(), std::memory_order_relaxed);
      publish_quorum(selector.has_quorum(now));
      if (selector.is_cluster_replaced() && !has_quorum) publish_replacement();
      loop.run_once(deadline);
    }
  }

  void publish_quorum(bool is_available) {
    if (has_quorum.exchange(is_available) != is_available) callbacks.push_callback([] {});
  }

  void publish_replacement() {
    if (std::exchange(is_replacement_published, true)) return;
    callbacks.push_callback([] { throw ClusterReplacedError(); });
  }

  void record_error(std::string error) {
    const TimePoint now = read_monotonic_clock();
    if (now >= last_error_log_time + error_log_interval) {
      last_error_log_time = now;
      spdlog::warn("ledger request failed: {}", error);
    }
    const std::lock_guard lock(error_mutex);
    last_error = std::move(error);
  }

  void post_results(etcd::TransactionBatch finished_batch, std::vector<TransactionResult> batch_results) {
    callbacks.push_callback([batch = std::move(finished_batch), results = std::move(batch_results)]() mutable {
      for (size_t index = 0; index < batch.size(); ++index) batch[index].handle_result(std::move(results[index]));
    });
  }

  void post_update(WatchId watch_id, WatchUpdate new_update) {
    if (watch_id == disk_state_watch_id) return witness.handle_update(new_update);
    callbacks.push_callback([this, watch_id, update = std::move(new_update)]() mutable {
      const auto entry = watch_handlers.find(watch_id);
      if (entry == watch_handlers.end()) return;
      // The copy keeps the handler alive if it cancels its own watch.
      const auto handler = entry->second;
      (*handler)(std::move(update));
    });
  }

  // Used by the owning thread.
  std::map<WatchId, std::shared_ptr<std::function<void(WatchUpdate)>>> watch_handlers;
  uint64_t last_watch_id = 0;

  // Shared.
  CallbackQueue callbacks;
  std::atomic<bool> has_quorum = false;
  std::atomic<uint64_t> page_count = 0;
  std::atomic<uint64_t> cluster_id = 0;
  std::mutex error_mutex;
  std::string last_error;
  etcd::RpcLoop loop;

  // Used by the I/O thread.
  etcd::MemberSelector selector;
  etcd::CommitQueue commits;
  etcd::WatchSet watches;
  etcd::DiskWitness witness;
  TimePoint last_error_log_time = distant_past;
  bool is_replacement_published = false;
  bool is_stopping = false;

  std::thread thread;
};

EtcdStore::EtcdStore(const EtcdOptions& options) : state_(std::make_unique<State>(options)) {
  // Debian builds Abseil with its debug checks, which record a lock graph for every mutex of gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  if (const auto warning = find_ledger_security_warning(options)) spdlog::warn("{}", *warning);
}

EtcdStore::~EtcdStore() = default;

void EtcdStore::commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) {
  STACKBOND_CHECK(etcd::fits_in_batch(transaction));
  etcd::PendingTransaction new_transaction{std::move(transaction), std::move(handle_result)};
  state_->loop.post_task([&commits = state_->commits, pending = std::move(new_transaction)]() mutable {
    commits.add_transaction(std::move(pending));
  });
}

WatchId EtcdStore::start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) {
  STACKBOND_CHECK(!prefix.empty());
  const WatchId watch_id{++state_->last_watch_id};
  state_->watch_handlers[watch_id] = std::make_shared<std::function<void(WatchUpdate)>>(std::move(handle_update));
  state_->loop.post_task([&watches = state_->watches, watch_id, prefix] { watches.start_watch(watch_id, prefix); });
  return watch_id;
}

void EtcdStore::cancel_watch(WatchId watch_id) {
  state_->watch_handlers.erase(watch_id);
  state_->loop.post_task([&watches = state_->watches, watch_id] { watches.cancel_watch(watch_id); });
}

bool EtcdStore::has_quorum() const { return state_->has_quorum; }

uint64_t EtcdStore::get_cluster_id() const { return state_->cluster_id; }

int EtcdStore::get_event_descriptor() const { return state_->callbacks.get_descriptor(); }

void EtcdStore::run_callbacks() {
  for (const auto& callback : state_->callbacks.take_callbacks()) callback();
}

bool EtcdStore::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = read_monotonic_clock() + timeout;
  for (run_callbacks(); !is_done(); run_callbacks()) {
    const auto remaining_time = std::chrono::ceil<std::chrono::milliseconds>(deadline - read_monotonic_clock());
    if (remaining_time <= 0ms) return false;
    pollfd request{.fd = get_event_descriptor(), .events = POLLIN};
    ::poll(&request, 1, static_cast<int>(remaining_time.count()));
  }
  return true;
}

uint64_t EtcdStore::get_page_count() const { return state_->page_count; }

std::string EtcdStore::get_last_error() const {
  const std::lock_guard lock(state_->error_mutex);
  return state_->last_error;
}

}  // namespace stackbond
