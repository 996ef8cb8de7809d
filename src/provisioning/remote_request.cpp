#include "provisioning/remote_request.h"

#include <fmt/core.h>

#include "provisioning/ledger_client.h"

namespace stackbond {

std::string make_request_key(const ledger::ApiRequest& identity) {
  return fmt::format("{}{:016x}", request_prefix, identity.key_hash());
}

std::optional<uint32_t> parse_content_hash(const KeyValue& entry) {
  if (entry.revision == 0) return std::nullopt;
  return parse_ledger_record<provisioning::RequestRecord>(entry).content_hash();
}

void add_request_write(const std::optional<ledger::ApiRequest>& identity, WallTime time, Transaction& transaction) {
  if (!identity) return;
  provisioning::RequestRecord record;
  record.set_content_hash(identity->content_hash());
  record.set_time(to_stored_time(time));
  transaction.conditions.push_back({make_request_key(*identity), 0});
  transaction.writes.push_back({make_request_key(*identity), record.SerializeAsString()});
}

}  // namespace stackbond
