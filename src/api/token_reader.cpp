#include "api/token_reader.h"

#include "provisioning/api_tokens.h"
#include "provisioning/provisioning_keys.h"

namespace stackbond::ctl {

KeyValue TokenReader::read_token(const std::string& name) {
  const std::string key = make_api_token_key(name);
  std::unique_lock lock(pending_mutex_);
  if (pending_keys_.empty()) {
    // Its result has the ledger's revision, for LedgerClient::record_revision.
    pending_keys_.emplace_back(absent_key);
    pending_entries_ = std::async(std::launch::deferred, &TokenReader::read_pending_keys, this);
  }
  const auto index = static_cast<size_t>(std::ranges::find(pending_keys_, key) - pending_keys_.begin());
  if (index == pending_keys_.size()) pending_keys_.push_back(key);
  const std::shared_future<std::vector<KeyValue>> entries = pending_entries_;
  lock.unlock();
  return entries.get()[index];
}

std::vector<KeyValue> TokenReader::read_pending_keys() {
  const std::lock_guard client_lock(client_mutex_);
  std::unique_lock lock(pending_mutex_);
  const std::vector<std::string> keys = std::exchange(pending_keys_, {});
  lock.unlock();
  return client_.read_keys(keys);
}

}  // namespace stackbond::ctl
