#pragma once

// The tokens of the HTTP API. A token is "NAME~SECRET", and the ledger has only its hash. Invalid input throws
// std::invalid_argument, and a timeout or a conflict std::runtime_error.

#include "base/counters.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

// Each role may do all that the earlier ones may.
//   read       Every query.
//   support    Speed tests and captures.
//   provision  Changes of subscribers.
//   admin      Changes of profiles.
STACKBOND_NAMED_ENUM(ApiRole, read, support, provision, admin);

// By name.
using ApiTokenTable = std::map<std::string, ledger::ApiTokenRecord>;

ApiRole parse_api_role(const std::string& text);

// Returns the new token, which cannot be read again. Fails if the name has one.
std::string add_api_token(LedgerClient& client, const std::string& name, ApiRole role);
void remove_api_token(LedgerClient& client, const std::string& name);
ApiTokenTable read_api_tokens(LedgerClient& client);

// Returns an empty text if `token` does not have the form of a token.
std::string get_api_token_name(const std::string& token);
std::string make_api_token_key(const std::string& name);
// Returns nothing unless `entry` has the record of `token`.
std::optional<ApiRole> verify_api_token(const std::string& token, const KeyValue& entry);

}  // namespace stackbond
