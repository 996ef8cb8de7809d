#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "ledger/etcd/etcd_api.pb.h"
#include "ledger/store.h"

namespace stackbond::etcd {

// etcd's default --max-txn-ops. It limits the operations of a transaction plus those of any one nested in it.
inline constexpr size_t max_operation_count = 128;
// Leaves room for the encoding below etcd's default --max-request-bytes of 1.5 MiB.
inline constexpr size_t max_batch_size = 1 << 20;

struct PendingTransaction {
  Transaction transaction;
  std::function<void(TransactionResult)> handle_result;
};

// Transactions that travel as the nested transactions of one request, and so share one Raft entry and one revision.
using TransactionBatch = std::vector<PendingTransaction>;

[[nodiscard]] bool fits_in_batch(const Transaction& transaction);

// Removes a batch from the front of `queue`. etcd evaluates every condition of a request before it applies any write,
// so a transaction stays queued if it shares a key with one in the batch and either of them writes that key.
TransactionBatch take_batch(std::deque<PendingTransaction>& queue);

etcdserverpb::TxnRequest encode_batch(const TransactionBatch& batch);
// Returns nothing if `response` does not have the shape of `batch`.
std::optional<std::vector<TransactionResult>> decode_results(const TransactionBatch& batch,
                                                             const etcdserverpb::TxnResponse& response);

}  // namespace stackbond::etcd
