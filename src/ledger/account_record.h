#pragma once

#include "accounting/account.h"
#include "ledger/records.pb.h"

namespace stackbond {

// The totals that a release up to 0.3.0 has stored become the base of generation 0. Malformed rows count as none.
Account read_account(const ledger::Account& record);
ledger::Account make_account_record(BundleId bundle_id, const Account& account);
// Merges `record` into that bundle's account in `chunk`. The result does not depend on the order of such calls.
void merge_account(const ledger::Account& record, ledger::AccountChunk& chunk);

inline uint64_t sum_traffic_bytes(const ledger::Account& record) {
  const AccountUsage usage = read_account(record).compute_totals().get_usage();
  return usage.down_bytes + usage.up_bytes;
}

}  // namespace stackbond
