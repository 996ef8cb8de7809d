#include "provisioning/audited_commit.h"

namespace stackbond {

std::vector<TransactionResult> commit_audited_transactions(LedgerClient& client,
                                                           std::vector<Transaction> transactions) {
  std::vector<TransactionResult> results = client.commit_transactions(transactions);
  std::vector<std::string> keys;
  std::vector<std::pair<size_t, std::optional<std::string>>> expected_values;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].is_applied) continue;
    for (auto& [key, value] : transactions[index].writes) {
      if (!key.starts_with(audit_prefix)) continue;
      keys.push_back(key);
      expected_values.emplace_back(index, std::move(value));
    }
  }
  auto expected = expected_values.begin();
  for (const KeyValue& entry : client.read_keys(keys)) {
    const auto& [index, value] = *expected++;
    if (entry.value == value) results[index] = {.is_applied = true, .revision = entry.revision};
  }
  return results;
}

}  // namespace stackbond
