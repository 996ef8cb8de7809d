#pragma once

#include <vector>

#include "provisioning/ledger_client.h"

namespace stackbond {

// Like LedgerClient::commit_transactions(), but a transaction also counts as applied if the ledger has its audit
// record. After a lost response, its other keys may already hold a later change, which a second attempt would
// overwrite. Each transaction must have a fence; see change_fence.h.
std::vector<TransactionResult> commit_audited_transactions(LedgerClient& client, std::vector<Transaction> transactions);

}  // namespace stackbond
