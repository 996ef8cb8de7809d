#include "provisioning/api_tokens.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "crypto/primitives.h"
#include "ledger/keys.h"
#include "ledger/stamp.h"
#include "provisioning/change_fence.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {
namespace {

// Every process keeps all of them for a restore.
constexpr size_t max_api_token_count = 1000;
// No name has it, and a bearer token may (RFC 6750).
constexpr char api_token_separator = '~';
constexpr size_t encoded_secret_size = 2 * sizeof(Key);

std::string hash_api_token(const std::string& token) { return to_byte_string(compute_sha256({view_bytes(token)})); }

}  // namespace

std::string make_api_token_key(const std::string& name) { return std::string(api_token_prefix) + name; }

ApiRole parse_api_role(const std::string& text) {
  const auto names = get_enumerator_names(ApiRole{});
  const auto name = std::ranges::find(names, text);
  if (name == names.end())
    throw std::invalid_argument(fmt::format("invalid role {}: expected {}", quote_input(text), fmt::join(names, ", ")));
  return static_cast<ApiRole>(name - names.begin());
}

std::string add_api_token(LedgerClient& client, const std::string& name, ApiRole role) {
  validate_name("token", name);
  if (read_api_tokens(client).size() >= max_api_token_count)
    throw std::runtime_error(fmt::format("the group has its limit of {} tokens", max_api_token_count));
  std::string token =
      name + api_token_separator + absl::BytesToHexString(to_byte_string(SystemRandom().generate_array<sizeof(Key)>()));
  const ChangeStamp stamp = client.create_stamp();
  ledger::ApiTokenRecord record;
  record.set_token_hash(hash_api_token(token));
  record.set_role(std::string(get_name(role)));
  record.set_creation_time(to_stored_time(stamp.time));
  Transaction transaction = make_replacement({make_api_token_key(name)}, record.SerializeAsString());
  transaction.writes.push_back(
      make_audit_write(api_token_subject, "add token", {"token=" + name, "role=" + record.role()}, stamp));
  while (true) {
    ChangeFence fence(client, api_token_subject, name);
    if (client.read_keys({make_api_token_key(name)}).front().revision != 0)
      throw std::runtime_error(
          fmt::format("a token is named {} already: remove it first, or choose another name", name));
    if (fence.commit_change(transaction)) return token;
  }
}

void remove_api_token(LedgerClient& client, const std::string& name) {
  validate_name("token", name);
  while (true) {
    ChangeFence fence(client, api_token_subject, name);
    const KeyValue entry = client.read_keys({make_api_token_key(name)}).front();
    if (entry.revision == 0) {
      if (fence.commit_change({})) throw std::runtime_error("no token is named " + name);
      continue;
    }
    Transaction deletion = make_replacement(entry, std::nullopt);
    deletion.writes.push_back(make_tombstone({entry.key}));
    deletion.writes.push_back(
        make_audit_write(api_token_subject, "remove token", {"token=" + name}, client.create_stamp()));
    if (fence.commit_change(deletion)) return;
  }
}

ApiTokenTable read_api_tokens(LedgerClient& client) {
  ApiTokenTable tokens;
  for (const KeyValue& entry : client.read_prefix(std::string(api_token_prefix)))
    tokens[entry.key.substr(api_token_prefix.size())] = parse_ledger_record<ledger::ApiTokenRecord>(entry);
  return tokens;
}

std::string get_api_token_name(const std::string& token) {
  const size_t index = token.find(api_token_separator);
  return index != std::string::npos && token.size() == index + 1 + encoded_secret_size ? token.substr(0, index) : "";
}

// The time of a comparison of two hashes tells nothing about the token.
std::optional<ApiRole> verify_api_token(const std::string& token, const KeyValue& entry) {
  const auto record = parse_ledger_record<ledger::ApiTokenRecord>(entry);
  return record.token_hash() == hash_api_token(token) ? std::optional(parse_api_role(record.role())) : std::nullopt;
}

}  // namespace stackbond
