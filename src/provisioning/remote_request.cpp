#include "provisioning/remote_request.h"

#include <fmt/core.h>

#include "provisioning/ledger_client.h"

namespace stackbond {
namespace {

std::string make_request_key(const ledger::ApiRequest& identity) {
  return fmt::format("{}{:016x}", request_prefix, identity.key_hash());
}

}  // namespace

std::vector<std::string> RequestOrigin::list_keys() const {
  std::vector<std::string> keys;
  if (identity) keys.push_back(make_request_key(*identity));
  if (token) keys.push_back(token->key);
  return keys;
}

RequestState RequestOrigin::parse_state(std::span<const KeyValue> entries, Revision fence_revision) const {
  RequestState state{.fence_revision = fence_revision};
  if (identity && entries.front().revision != 0)
    state.earlier_content_hash = parse_ledger_record<provisioning::RequestRecord>(entries.front()).content_hash();
  state.is_token_revoked = token && entries[identity ? 1 : 0].revision != token->revision;
  return state;
}

void RequestOrigin::extend_transaction(WallTime time, Transaction& transaction) const {
  if (token) transaction.conditions.push_back(*token);
  if (!identity) return;
  provisioning::RequestRecord record;
  record.set_content_hash(identity->content_hash());
  record.set_time(to_stored_time(time));
  transaction.conditions.push_back({make_request_key(*identity), 0});
  transaction.writes.push_back({make_request_key(*identity), record.SerializeAsString()});
}

}  // namespace stackbond
