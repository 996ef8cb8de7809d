#pragma once

#include <memory>
#include <string>

#include "backup/backup_file.h"
#include "base/time.h"
#include "ledger/etcd/etcd_options.h"

namespace stackbond {

// Reads the whole ledger in small pages, and keeps none. A page that fails is repeated at another member.
class LedgerScanner {
 public:
  enum class Consistency : uint8_t { linearizable, member_copy };
  // A restore rebuilds the indexes and the notices from the subscribers' records.
  enum class Scope : uint8_t { all_keys, without_indexes };

  // `timeout` applies to each request.
  LedgerScanner(const EtcdOptions& options, Consistency consistency, Duration timeout);
  ~LedgerScanner();

  // Returns whether a member answers within `timeout`.
  bool select_member(Duration timeout);

  // Visits the keys under ledger_prefix, those under group_prefix first, and returns the revision of the latter. All
  // keys are from that revision, unless etcd compacts it meanwhile. The remaining keys are then from a later one, which
  // a restore tolerates as it does a server's later copy. Throws std::runtime_error.
  Revision scan_keys(Scope scope, const EntryVisitor& visit_entry);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
