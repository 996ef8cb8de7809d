#pragma once

// What a client of the HTTP API adds to a change. A request with an identity writes a key of its own in the change's
// transaction, on the condition that this key is absent, so it applies at most once.

#include <functional>
#include <optional>
#include <string>

#include "ledger/history_records.h"

namespace stackbond {

// A repeat counts as a new request after prune_history() has deleted its key, which it keeps at least this long.
inline constexpr std::chrono::days request_retention{7};

template <typename State>
struct RemoteRequest {
  // Replaces the process's user in the audit log.
  std::string actor;
  std::optional<ledger::ApiRequest> identity;
  // Gets the state on which each attempt is conditional, and the content_hash of an applied request that has the same
  // key_hash. The result false drops the request.
  std::function<bool(const State&, std::optional<uint32_t> earlier_content_hash)> check_state;
};

std::string make_request_key(const ledger::ApiRequest& identity);
// `entry` has the key of make_request_key(). Returns nothing if it is absent.
std::optional<uint32_t> parse_content_hash(const KeyValue& entry);
// Does nothing without an `identity`.
void add_request_write(const std::optional<ledger::ApiRequest>& identity, WallTime time, Transaction& transaction);

}  // namespace stackbond
