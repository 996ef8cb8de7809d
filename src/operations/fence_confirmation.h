#pragma once

#include "operations/context.h"
#include "provisioning/provisioning.h"

namespace stackbond::ctl {

// Sends the committed records of `subscribers` that have fenced an owner to the hosts, which may lack the ledger. A
// fence is confirmed if the shard's holder has it, or if no server has an earlier epoch. Returns an empty text if all
// are confirmed within `timeout`, and otherwise the subscribers and the causes. Throws LedgerTimeout.
std::string confirm_fences(Context& context, const std::vector<Subscriber>& subscribers, Duration timeout);

}  // namespace stackbond::ctl
