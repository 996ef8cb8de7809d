#include "ledger/etcd/transaction_batch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace stackbond::etcd {
namespace {

size_t get_operation_count(const Transaction& transaction) {
  return std::max(transaction.conditions.size(), transaction.writes.size());
}

size_t get_encoded_size(const Transaction& transaction) {
  constexpr size_t operation_overhead = 24;
  size_t size = 0;
  for (const auto& condition : transaction.conditions) size += 2 * (condition.key.size() + operation_overhead);
  for (const auto& write : transaction.writes) {
    size += write.key.size() + (write.value ? write.value->size() : 0) + operation_overhead;
  }
  return size;
}

// The keys and the limits that the transactions of one batch have used.
class BatchFootprint {
 public:
  [[nodiscard]] bool has_room(const Transaction& transaction) const {
    const size_t nested_count = std::max(max_nested_count_, get_operation_count(transaction));
    return transaction_count_ + 1 + nested_count <= max_operation_count &&
           size_ + get_encoded_size(transaction) <= max_batch_size;
  }

  [[nodiscard]] bool has_conflict(const Transaction& transaction) const {
    const auto is_written = [this](const auto& operation) { return written_keys_.contains(operation.key); };
    const auto is_read = [this](const auto& operation) { return read_keys_.contains(operation.key); };
    return std::ranges::any_of(transaction.conditions, is_written) ||
           std::ranges::any_of(transaction.writes, is_written) || std::ranges::any_of(transaction.writes, is_read);
  }

  void add_transaction(const Transaction& transaction) {
    for (const auto& condition : transaction.conditions) read_keys_.insert(condition.key);
    for (const auto& write : transaction.writes) written_keys_.insert(write.key);
    ++transaction_count_;
    max_nested_count_ = std::max(max_nested_count_, get_operation_count(transaction));
    size_ += get_encoded_size(transaction);
  }

 private:
  absl::flat_hash_set<std::string> read_keys_;
  absl::flat_hash_set<std::string> written_keys_;
  size_t transaction_count_ = 0;
  size_t max_nested_count_ = 0;
  size_t size_ = 0;
};

void encode_transaction(const Transaction& transaction, etcdserverpb::TxnRequest& request) {
  for (const auto& condition : transaction.conditions) {
    etcdserverpb::Compare& compare = *request.add_compare();
    compare.set_target(etcdserverpb::Compare::MOD);
    compare.set_key(condition.key);
    compare.set_mod_revision(condition.revision);
    request.add_failure()->mutable_request_range()->set_key(condition.key);
  }
  for (const auto& write : transaction.writes) {
    etcdserverpb::RequestOp& operation = *request.add_success();
    if (write.value) {
      operation.mutable_request_put()->set_key(write.key);
      operation.mutable_request_put()->set_value(*write.value);
    } else {
      operation.mutable_request_delete_range()->set_key(write.key);
    }
  }
}

KeyValue decode_current_state(const std::string& key, const etcdserverpb::RangeResponse& range) {
  if (range.kvs().empty()) return {.key = key};
  return {key, range.kvs(0).value(), range.kvs(0).mod_revision()};
}

}  // namespace

bool fits_in_batch(const Transaction& transaction) { return BatchFootprint().has_room(transaction); }

TransactionBatch take_batch(std::deque<PendingTransaction>& queue) {
  TransactionBatch batch;
  std::vector<PendingTransaction> deferred;
  BatchFootprint footprint;
  while (!queue.empty() && deferred.size() < max_operation_count && footprint.has_room(queue.front().transaction)) {
    const bool has_conflict = footprint.has_conflict(queue.front().transaction);
    if (!has_conflict) footprint.add_transaction(queue.front().transaction);
    (has_conflict ? deferred : batch).push_back(std::move(queue.front()));
    queue.pop_front();
  }
  std::move(deferred.rbegin(), deferred.rend(), std::front_inserter(queue));
  return batch;
}

etcdserverpb::TxnRequest encode_batch(const TransactionBatch& batch) {
  etcdserverpb::TxnRequest request;
  for (const auto& pending : batch)
    encode_transaction(pending.transaction, *request.add_success()->mutable_request_txn());
  return request;
}

std::optional<std::vector<TransactionResult>> decode_results(const TransactionBatch& batch,
                                                             const etcdserverpb::TxnResponse& response) {
  if (response.responses_size() != std::ssize(batch)) return std::nullopt;
  std::vector<TransactionResult> results;
  for (const etcdserverpb::ResponseOp& operation : response.responses()) {
    const auto& conditions = batch[results.size()].transaction.conditions;
    const etcdserverpb::TxnResponse& nested = operation.response_txn();
    if (nested.succeeded()) {
      results.push_back({.is_applied = true, .revision = response.header().revision()});
      continue;
    }
    if (nested.responses_size() != std::ssize(conditions)) return std::nullopt;
    std::vector<KeyValue>& current = results.emplace_back().current;
    for (const etcdserverpb::ResponseOp& read : nested.responses()) {
      current.push_back(decode_current_state(conditions[current.size()].key, read.response_range()));
    }
  }
  return results;
}

}  // namespace stackbond::etcd
