#include "provisioning/change_fence.h"

#include <fmt/core.h>

#include "crypto/keys.h"
#include "crypto/primitives.h"
#include "provisioning/audited_commit.h"

namespace stackbond {

std::string make_fence_key(std::string_view subject, const std::string& name) {
  return fmt::format("{}{}/{}", fence_prefix, subject, compute_sha256({view_bytes(name)}).front());
}

ChangeFence::ChangeFence(LedgerClient& client, std::string_view subject, const std::string& name)
    : client_(client), entry_(client.read_keys({make_fence_key(subject, name)}).front()) {}

// The value lists the identifiers of the latest changes, newest first. After a lost response, it shows whether a change
// without an audit record has been applied.
bool ChangeFence::commit_change(Transaction transaction) {
  constexpr size_t max_change_count = 32;
  const std::string change_id = fmt::format("{:016x} ", SystemRandom().generate_uint64());
  const std::string value = (change_id + entry_.value).substr(0, max_change_count * change_id.size());
  transaction.conditions.push_back({entry_.key, entry_.revision});
  transaction.writes.push_back({entry_.key, value});
  const TransactionResult result = commit_audited_transactions(client_, {std::move(transaction)}).front();
  const KeyValue current = result.is_applied ? KeyValue{entry_.key, value, result.revision} : result.current.back();
  if (current.value == value) entry_ = current;
  return current.value.find(change_id) != std::string::npos;
}

}  // namespace stackbond
