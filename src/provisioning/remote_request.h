#pragma once

// What a client of the HTTP API adds to a change. A request with an identity writes a key of its own in the change's
// transaction, on the condition that this key is absent, so it applies at most once.

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "ledger/history_records.h"

namespace stackbond {

// A repeat counts as a new request after prune_history() has deleted its key, which it keeps at least this long.
inline constexpr std::chrono::days request_retention{7};

// What one attempt of a request has read beside its resource. Its transaction is conditional on all of it.
struct RequestState {
  // Of an applied request that has the same key_hash.
  std::optional<uint32_t> earlier_content_hash;
  // Of the resource's latest change; see change_fence.h.
  Revision fence_revision = 0;
  bool is_token_revoked = false;
};

struct RequestOrigin {
  // Replaces the process's user in the audit log.
  std::string actor;
  std::optional<ledger::ApiRequest> identity;
  // The record of the API token that has authorized the request.
  std::optional<Transaction::Condition> token;

  [[nodiscard]] std::vector<std::string> list_keys() const;
  // `entries` begins with those of list_keys().
  [[nodiscard]] RequestState parse_state(std::span<const KeyValue> entries, Revision fence_revision) const;
  // Adds the conditions on those keys, and the write of the request's own.
  void extend_transaction(WallTime time, Transaction& transaction) const;
};

template <typename State>
struct RemoteRequest : RequestOrigin {
  // It is called after the reads of each attempt. The result false drops the request.
  std::function<bool(const State&, const RequestState&)> check_state;
};

}  // namespace stackbond
