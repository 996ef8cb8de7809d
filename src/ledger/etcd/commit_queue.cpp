#include "ledger/etcd/commit_queue.h"

#include "ledger/etcd/alignment.h"

namespace stackbond::etcd {
namespace {

constexpr size_t max_attempt_count = 4;
// A batch that is not full waits for the ones in flight, so batches grow with the load. The wait has this limit, or
// slow disks would add a whole commit to a failover (journal/slow_ledger_disks.md).
constexpr Duration max_partial_batch_interval = 50ms;
// While a client is busy, a batch that is not full also waits for the next multiple of an interval on the wall clock.
// That bounds its request rate (journal/join_cost.md).
constexpr Duration partial_batch_interval = 15ms;
constexpr Duration deferrable_batch_interval = 3 * partial_batch_interval;
// A client is busy for this long after it has started a batch.
constexpr Duration client_busy_time = 100ms;
// A follower forwards a proposal once. If the leader has failed, the call hangs although the follower is healthy, so
// the term is checked at this interval while an attempt is pending.
constexpr Duration leader_check_interval = 50ms;
// The timeout covers only a proposal that is lost without a change of member or term. It follows the latency.
constexpr Duration min_attempt_timeout = 500ms;
constexpr Duration max_attempt_timeout = 8s;

}  // namespace

CommitQueue::CommitQueue(RpcLoop& loop, MemberSelector& selector, ResultHandler handle_results,
                         bool gathers_transactions)
    : loop_(loop),
      selector_(selector),
      handle_results_(std::move(handle_results)),
      gathers_transactions_(gathers_transactions),
      attempt_timeout_(min_attempt_timeout) {}

void CommitQueue::add_transaction(PendingTransaction pending) {
  TimePoint start_time = read_monotonic_clock();
  if (gathers_transactions_ && start_time < last_batch_time_ + client_busy_time) {
    start_time +=
        get_time_until_multiple(pending.transaction.is_deferrable ? deferrable_batch_interval : partial_batch_interval);
  } else if (pending.transaction.is_deferrable) {
    start_time += get_time_until_multiple(partial_batch_interval);
  }
  partial_batch_time_ = queue_.empty() ? start_time : std::min(partial_batch_time_, start_time);
  queue_.push_back(std::move(pending));
}

TimePoint CommitQueue::poll(TimePoint now) {
  if (!selector_.is_usable()) return no_deadline;
  retry_lost_attempts(now);
  if (now < backoff_.get_retry_time()) return backoff_.get_retry_time();
  while (now >= get_next_start_time()) {
    last_batch_time_ = now;
    start_call(attempts_.insert(attempts_.end(), {take_batch(queue_)}), now);
  }
  if (attempts_.empty()) return get_next_start_time();
  const TimePoint check_time = std::max(attempts_.front().start_time, last_leader_check_time_) + leader_check_interval;
  if (now < check_time) return std::min(check_time, get_next_start_time());
  selector_.request_leader_check();
  last_leader_check_time_ = now;
  return now;
}

void CommitQueue::retry_lost_attempts(TimePoint now) {
  for (auto attempt = attempts_.begin(); attempt != attempts_.end(); ++attempt) {
    if (attempt->channel != selector_.get_channel() || attempt->term < selector_.get_term()) {
      start_call(attempt, now);
    } else if (now >= attempt->expiry_time) {
      attempt_timeout_ = std::min(2 * (attempt->expiry_time - attempt->start_time), max_attempt_timeout);
      start_call(attempt, now);
    }
  }
}

TimePoint CommitQueue::get_next_start_time() const {
  if (queue_.empty() || attempts_.size() >= max_attempt_count) return no_deadline;
  if (queue_.size() >= max_operation_count / 2) return distant_past;
  return attempts_.empty() ? partial_batch_time_ : last_batch_time_ + max_partial_batch_interval;
}

void CommitQueue::start_call(AttemptIterator attempt, TimePoint now) {
  attempt->channel = selector_.get_channel();
  attempt->term = selector_.get_term();
  attempt->start_time = now;
  attempt->expiry_time = now + attempt_timeout_;
  attempt->previous_call = std::move(attempt->call);
  attempt->call = loop_.start_call<etcdserverpb::TxnResponse>(
      attempt->channel, "/etcdserverpb.KV/Txn", encode_batch(attempt->batch),
      [this, attempt, now](const grpc::Status& status, const etcdserverpb::TxnResponse& response) {
        handle_response(attempt, now, status, response);
      });
}

void CommitQueue::handle_response(AttemptIterator attempt, TimePoint call_time, const grpc::Status& status,
                                  const etcdserverpb::TxnResponse& response) {
  const TimePoint now = read_monotonic_clock();
  const bool is_latest_call = call_time == attempt->start_time;
  auto results = status.ok() ? decode_results(attempt->batch, response) : std::nullopt;
  if (!results) {
    if (!is_latest_call) return;
    selector_.report_failure(status.ok() ? grpc::Status(grpc::INTERNAL, "malformed transaction response") : status);
    backoff_.record_failure(now);
    return requeue_attempt(attempt);
  }
  // The previous call may have gone to another member, or in an earlier term.
  if (is_latest_call) selector_.report_success(response.header());
  backoff_.record_success();
  const Duration latency = now - call_time;
  attempt_timeout_ =
      std::clamp(std::max(4 * latency, attempt_timeout_ * 7 / 8), min_attempt_timeout, max_attempt_timeout);
  handle_results_(std::move(attempt->batch), std::move(*results));
  attempts_.erase(attempt);
}

void CommitQueue::requeue_attempt(AttemptIterator attempt) {
  std::move(attempt->batch.rbegin(), attempt->batch.rend(), std::front_inserter(queue_));
  attempts_.erase(attempt);
}

}  // namespace stackbond::etcd
