#pragma once

#include <deque>
#include <functional>
#include <list>

#include "ledger/etcd/member_selector.h"
#include "ledger/etcd/transaction_batch.h"

namespace stackbond::etcd {

// Sends transactions in batches and repeats each batch until its outcome is known.
class CommitQueue {
 public:
  using ResultHandler = std::function<void(TransactionBatch, std::vector<TransactionResult>)>;

  CommitQueue(RpcLoop& loop, MemberSelector& selector, ResultHandler handle_results, bool gathers_transactions);

  void add_transaction(PendingTransaction pending);
  TimePoint poll(TimePoint now);

 private:
  struct Attempt {
    TransactionBatch batch;
    // These describe the latest call.
    Channel channel;
    uint64_t term = 0;
    TimePoint start_time;
    TimePoint expiry_time;
    CallHandle call;
    // A call that seemed lost may only be slow, and its response then precedes that of the latest call.
    CallHandle previous_call;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  void retry_lost_attempts(TimePoint now);
  [[nodiscard]] TimePoint get_next_start_time() const;
  void start_call(AttemptIterator attempt, TimePoint now);
  void handle_response(AttemptIterator attempt, TimePoint call_time, const grpc::Status& status,
                       const etcdserverpb::TxnResponse& response);
  void requeue_attempt(AttemptIterator attempt);

  RpcLoop& loop_;
  MemberSelector& selector_;
  ResultHandler handle_results_;
  bool gathers_transactions_;
  std::deque<PendingTransaction> queue_;
  // Oldest first.
  std::list<Attempt> attempts_;
  Backoff backoff_;
  Duration attempt_timeout_;
  TimePoint last_batch_time_ = distant_past;
  TimePoint partial_batch_time_ = distant_past;
  TimePoint last_leader_check_time_ = distant_past;
};

}  // namespace stackbond::etcd
