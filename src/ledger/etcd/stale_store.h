#pragma once

#include <functional>
#include <memory>

#include "ledger/etcd/etcd_options.h"
#include "ledger/store.h"

namespace stackbond {

// Reads what one member has stored, which needs no quorum and may be old. It is only for reports on an outage.
// A watch delivers its snapshot and no change, and a transaction throws std::runtime_error.
class StaleStore final : public Store {
 public:
  // `timeout` applies to each member.
  StaleStore(const EtcdOptions& options, Duration timeout);
  ~StaleStore() override;

  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override;
  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override;
  void cancel_watch(WatchId watch_id) override;
  [[nodiscard]] bool has_quorum() const override { return false; }

  // Delivers the snapshots of the started watches. Throws std::runtime_error if no member answers.
  void run_callbacks();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
