#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "base/time.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/store.h"

namespace stackbond {

class ClusterReplacedError : public std::runtime_error {
 public:
  ClusterReplacedError()
      : std::runtime_error("the ledger is now another etcd cluster, as after a restore; this process must restart") {}
};

// A Store on an etcd cluster. All network I/O runs on a thread of its own, which inherits the network namespace and
// the signal mask of the constructing thread. gRPC's shared threads open the connections, so every instance in one
// process must belong to the same network namespace.
class EtcdStore final : public Store {
 public:
  // Does not wait for a connection. Throws std::runtime_error if `options` has no endpoint or a file is unreadable.
  explicit EtcdStore(const EtcdOptions& options);
  EtcdStore(const EtcdStore&) = delete;
  EtcdStore& operator=(const EtcdStore&) = delete;
  // Pending callbacks are not called.
  ~EtcdStore() override;

  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override;
  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override;
  void cancel_watch(WatchId watch_id) override;
  [[nodiscard]] bool has_quorum() const override;
  [[nodiscard]] uint64_t get_cluster_id() const override;

  // Returns an eventfd that is readable while callbacks are pending, and after has_quorum() has changed.
  [[nodiscard]] int get_event_descriptor() const;
  // Runs the pending callbacks and resets the eventfd. Never blocks. Throws ClusterReplacedError once the endpoints
  // lead to another etcd cluster than at first, because all state that derives from the old one is then invalid.
  void run_callbacks();
  // For a thread without an event loop: runs callbacks until `is_done` returns true. Returns false after `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);

  // Returns a number that rises with each page of a snapshot that needs further pages.
  [[nodiscard]] uint64_t get_page_count() const;
  // Returns the endpoint and the cause of the most recent failed request, or an empty string.
  [[nodiscard]] std::string get_last_error() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond
