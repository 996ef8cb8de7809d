#pragma once

#include <deque>
#include <mutex>

#include "base/time.h"
#include "ledger/store.h"

namespace stackbond::ctl {

// When this process has learned of each revision of the ledger. Thread-safe.
class RevisionLog {
 public:
  void record_revision(Revision revision, TimePoint now);
  // Returns a revision that the ledger had reached at `time`, or 0.
  [[nodiscard]] Revision find_revision(TimePoint time) const;

 private:
  mutable std::mutex mutex_;
  // Both members rise.
  std::deque<std::pair<TimePoint, Revision>> entries_;
};

}  // namespace stackbond::ctl
