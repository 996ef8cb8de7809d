#pragma once

#include "provisioning/ledger_client.h"

namespace stackbond {

// While an import holds this lock, no other command commits a change that could make one of its checked rows invalid.
// Each row still has its own conditions, so a holder that loses the lock does no harm.
class ImportLock {
 public:
  explicit ImportLock(LedgerClient& client) : client_(client) {}

  // Returns the condition that no import holds the lock.
  static Transaction::Condition make_free_condition();
  // Returns when the lock is free. It deletes one that has not been renewed for 10 s.
  static void wait_until_free(LedgerClient& client);

  [[nodiscard]] bool is_held() const { return revision_ != 0; }
  // Returns the condition that this process has held the lock since its latest renewal.
  [[nodiscard]] Transaction::Condition make_held_condition() const;
  void acquire_lock();
  // These do nothing unless the lock is held. A renewal ends that state if another process has deleted the lock.
  void renew_lock();
  void release_lock();

 private:
  void write_lock();

  LedgerClient& client_;
  Revision revision_ = 0;
};

}  // namespace stackbond
