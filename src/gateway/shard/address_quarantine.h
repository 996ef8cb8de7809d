#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"
#include "base/timer_queue.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"
#include "wire/handshake.h"

namespace stackbond {

// An owner that missed a fence answers its site for at most 10 s after the gateway's last message. A pause can delay
// its reading of that message by up to one lease, and the agent keeps the address for another (journal/quarantine.md).
inline constexpr Duration quarantine_duration = 2 * address_lease_duration + 30s;

// Frees a bundle's quarantined bindings in the ledger once this gateway has fenced them for quarantine_duration. The
// time runs on this process's clock only, so a restart starts it again.
class AddressQuarantine {
 public:
  // The store must run no callback after the destruction of this object.
  explicit AddressQuarantine(Store& store) : store_(store) {}

  // Call it after the fence has applied `record`. `is_snapshot` means that earlier changes may have been missed.
  void handle_record(BundleId bundle_id, const ledger::BundleRecord& record, Revision revision, bool is_snapshot);
  TimePoint poll(TimePoint now);

 private:
  struct Entry {
    ledger::BundleRecord record;
    Revision revision = 0;
    TimePoint deadline = no_deadline;
    // By binding. It is no_deadline until the next poll().
    std::map<std::string, TimePoint> end_times;
  };

  void free_bindings(BundleId bundle_id, const Entry& entry, TimePoint now);

  Store& store_;
  std::map<BundleId, Entry> entries_;
  // Their bindings have changed since the last poll().
  std::vector<BundleId> starting_ids_;
  TimerQueue<BundleId> timers_;
};

}  // namespace stackbond
