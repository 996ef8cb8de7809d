#pragma once

#include <map>

#include "ledger/keys.h"
#include "ledger/subscriber_record.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

// Returns the value and the revision of each key. It omits the revision of a name's key, which is a fence.
inline std::map<std::string, std::pair<std::string, Revision>> read_ledger_contents(LedgerClient& client) {
  std::map<std::string, std::pair<std::string, Revision>> contents;
  for (const KeyValue& entry : client.read_prefix(std::string(ledger_prefix)))
    contents[entry.key] = {entry.value, entry.key.starts_with(name_prefix) ? 0 : entry.revision};
  return contents;
}

}  // namespace stackbond
