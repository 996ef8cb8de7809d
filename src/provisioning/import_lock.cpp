#include "provisioning/import_lock.h"

#include <thread>

#include "crypto/keys.h"
#include "provisioning/provisioning_keys.h"

namespace stackbond {

Transaction::Condition ImportLock::make_free_condition() { return {std::string(import_lock_key), 0}; }

Transaction::Condition ImportLock::make_held_condition() const { return {std::string(import_lock_key), revision_}; }

void ImportLock::wait_until_free(LedgerClient& client) {
  constexpr Duration renewal_timeout = 10s;
  Revision revision = 0;
  for (TimePoint expiry_time;; std::this_thread::sleep_for(50ms)) {
    const KeyValue entry = client.read_keys({std::string(import_lock_key)}).front();
    if (entry.revision == 0) return;
    const TimePoint now = read_monotonic_clock();
    if (std::exchange(revision, entry.revision) != entry.revision) expiry_time = now + renewal_timeout;
    if (now >= expiry_time) client.commit_transactions({make_replacement(entry, std::nullopt)});
  }
}

void ImportLock::acquire_lock() {
  while (!is_held()) {
    wait_until_free(client_);
    write_lock();
  }
}

void ImportLock::renew_lock() {
  if (is_held()) write_lock();
}

void ImportLock::release_lock() {
  if (!is_held()) return;
  const KeyValue entry{std::string(import_lock_key), "", std::exchange(revision_, 0)};
  client_.commit_transactions({make_replacement(entry, std::nullopt)});
}

void ImportLock::write_lock() {
  // A random value identifies this write after a lost response.
  const std::string value = std::to_string(SystemRandom().generate_uint64());
  const TransactionResult result =
      client_.commit_transactions({make_replacement({std::string(import_lock_key), "", revision_}, value)}).front();
  if (result.is_applied) {
    revision_ = result.revision;
  } else {
    revision_ = result.current.front().value == value ? result.current.front().revision : 0;
  }
}

}  // namespace stackbond
