#pragma once

#include "base/timer_queue.h"
#include "radius/stored_state.h"
#include "radius/subscriber_session.h"

namespace stackbond::radius {

// Runs blocking work beside the event loop.
class TaskRunner {
 public:
  // It is called on the event loop.
  using Completion = std::function<void()>;
  using Task = std::function<Completion(LedgerClient& ledger)>;

  virtual ~TaskRunner() = default;
  // The previous task's completion must have been called. An exception of the task ends the Leader.
  virtual void start_task(Task task) = 0;
};

// Runs the SubscriberSessions of the whole group while this instance holds the lease. Sans-I/O. All its state derives
// from the ledger, so after an exception the caller discards it and its Environment, and starts another.
class Leader {
 public:
  struct Environment {
    Store& store;
    PortTransport& authorization_transport;
    PortTransport& accounting_transport;
    // They are separate, so that a silent gateway delays no suspension.
    TaskRunner& answer_runner;
    TaskRunner& usage_runner;
    // It is called only by the tasks of `usage_runner`.
    UsageQuery query_usage;
    RandomSource& random;
    Status& status;
  };

  Leader(const GroupOptions& options, StoredState state, Environment environment);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;
  ~Leader() { environment_.store.cancel_watch(watch_id_); }

  // They take the input of the transports.
  ServerPool& get_authorization_pool() { return authorization_pool_; }
  ServerPool& get_accounting_pool() { return accounting_pool_; }

  // Call it after each batch of inputs, callbacks and completions, and at the returned deadline.
  TimePoint poll(const ClockReading& clock);

 private:
  using Function = SubscriberSession::Function;

  struct Entry {
    SubscriberSession session;
    MovableTimer timer;
  };

  // The state of a TaskRunner.
  struct TaskState {
    bool is_running = false;
    TimePoint next_start_time = distant_past;
  };

  // Returns a callback that runs `handler` in the next poll(), which knows the time.
  template <typename Handler>
  auto defer_to_poll(Handler handler);
  void handle_records(const WatchUpdate& update);
  void load_accounts(const StoredAccounts& accounts);
  // Call it after each change of the entry's session.
  void schedule_entry(size_t index);
  void schedule_all_entries();
  // Returns the index of the next entry whose demand is due.
  std::optional<size_t> pop_entry(Function function);
  RequestQueue<size_t>& get_queue(Function function) { return queues_.at(static_cast<size_t>(function)); }
  // Returns whether a task may start.
  [[nodiscard]] bool is_ready(const TaskState& state) const;
  // Calls `handle_result` with the result of `work`, which must not use this object.
  template <typename Work, typename Handler>
  void start_task(TaskRunner& runner, TaskState& state, Work work, Handler handle_result);

  void start_access_requests();
  void start_answer_task();
  void start_origin_task();
  void start_usage_task();
  void start_accounting_on();
  void start_records();
  void start_repeats();
  void report_problems();
  [[nodiscard]] TimePoint get_deadline() const;

  const GroupOptions& options_;
  Environment environment_;
  // Its authorizations and accounts are needed until the records have been read.
  StoredState state_;
  SessionContext context_;
  ServerPool authorization_pool_;
  ServerPool accounting_pool_;
  WatchId watch_id_{};
  bool has_records_ = false;
  std::vector<std::function<void()>> events_;

  std::deque<Entry> entries_;
  absl::flat_hash_map<std::string, size_t> indexes_by_name_;
  absl::flat_hash_map<BundleId, size_t> indexes_by_id_;
  TimerQueue<size_t> timers_;
  // By Function.
  std::array<RequestQueue<size_t>, 4> queues_;

  std::deque<Answer> answers_;
  std::set<BundleId> expired_coa_ids_;
  // The subscribers whose CoA could not be ended. They are tried again at each report.
  std::set<BundleId> failed_coa_ids_;
  TaskState answer_task_;
  TaskState usage_task_;

  KeyValue origin_entry_;
  // When the Accounting-On may be sent. It is no_deadline from then until a failure.
  TimePoint accounting_on_time_ = no_deadline;
  bool has_origin_failed_ = false;
  TimePoint report_time_ = distant_past;
};

}  // namespace stackbond::radius
