#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "provisioning/provisioning.h"

namespace stackbond::ctl {

// Commits the changes of concurrent requests in batches, which share their round trips to the ledger and do not compete
// for free addresses. The changes of one name apply in the order of their arrival. Thread-safe.
class ChangeQueue {
 public:
  // No other object may use `client`.
  explicit ChangeQueue(LedgerClient& client) : client_(client) {}

  // `change` has a remote_request. Returns nothing if its check_state has dropped it. Throws like apply_changes().
  std::optional<Subscriber> commit_change(const SubscriberChange& change);

 private:
  struct Entry {
    const SubscriberChange& change;
    std::optional<Subscriber> result;
    std::exception_ptr error;
    bool is_done = false;
  };

  std::vector<Entry*> take_batch();
  void commit_batch(const std::vector<Entry*>& batch);

  LedgerClient& client_;
  std::mutex mutex_;
  std::condition_variable batch_end_;
  // The threads that wait in commit_change() bound it. One of them commits the batch.
  std::deque<Entry*> entries_;
  bool is_committing_ = false;
};

}  // namespace stackbond::ctl
