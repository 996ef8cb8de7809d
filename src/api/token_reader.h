#pragma once

#include <future>
#include <mutex>

#include "provisioning/ledger_client.h"

namespace stackbond::ctl {

// Reads the records of API tokens from the ledger, so that no request passes after a revocation. Concurrent requests
// share one read, and so wrong tokens take nothing that another request needs. Thread-safe.
class TokenReader {
 public:
  // No other object may use `client`.
  explicit TokenReader(LedgerClient& client) : client_(client) {}

  // The read begins after the call. Throws like LedgerClient.
  KeyValue read_token(const std::string& name);

 private:
  std::vector<KeyValue> read_pending_keys();

  LedgerClient& client_;
  std::mutex client_mutex_;
  // Guards the two members of the next read. The threads that wait for it bound its keys.
  std::mutex pending_mutex_;
  std::vector<std::string> pending_keys_;
  std::shared_future<std::vector<KeyValue>> pending_entries_;
};

}  // namespace stackbond::ctl
