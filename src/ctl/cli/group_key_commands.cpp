#include "ctl/cli/group_key_commands.h"

#include <fmt/core.h>

#include <future>

#include "ledger/keys.h"
#include "ledger/session_secret.h"
#include "monitoring/management_client.h"
#include "operations/group_view.h"

namespace stackbond::ctl {
namespace {

// Leaves the ledger time for the servers' commits between two batches.
constexpr size_t max_batch_size = 200;

std::string get_column_name(size_t key_index) { return fmt::format("key_{}", key_index + 1); }

// A process answers a request under any of its keys, and the answer is under its primary key.
std::string probe_key(const Context& context, const QueryTarget& target, size_t key_index) {
  const auto is_answered = [&](const GroupKeyring& keyring) {
    try {
      check_responder(target, query_management(parse_target_address(target), keyring, {}, context.query_timeout));
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  std::vector<Key> keys = context.group_key.get_keys();
  std::swap(keys[0], keys[key_index]);
  if (is_answered(keys[0])) return "primary";
  return keys.size() > 1 && is_answered(GroupKeyring(keys)) ? "accepted" : "no";
}

Json describe_process(const Context& context, const QueryTarget& target) {
  Json row{{"name", target.name}};
  for (size_t index = 0; index < context.group_key.get_keys().size(); ++index) {
    row[get_column_name(index)] = probe_key(context, target, index);
  }
  return row;
}

std::vector<QueryTarget> list_processes(LedgerClient& client) {
  std::vector<QueryTarget> targets;
  for (const auto& [server_id, member] : client.list_members()) {
    // A server that has missed a step of a key change is evicted, but still runs.
    if (!member.has_left()) targets.push_back({member.name(), member.control_address()});
  }
  for (const auto& [gateway_id, gateway] : client.list_gateways())
    targets.push_back({gateway.name(), gateway.trunk_address(), gateway_id});
  return targets;
}

// Returns nothing if `entry` has no secret that only a secondary key opens.
std::optional<Transaction> make_rewrap_transaction(const GroupKeyring& keyring, const KeyValue& entry) {
  const BundleId bundle_id{parse_key_id(entry.key).value_or(0)};
  auto record = parse_ledger_record<ledger::BundleRecord>(entry);
  SystemRandom random;
  if (!rewrap_session_secrets(keyring, bundle_id, record, random)) return std::nullopt;
  // Otherwise the owner's next commit, which a restarted site waits for, would fail on the old revision.
  record.set_has_unapplied_change(record.owner_id() != 0);
  return Transaction{{{entry.key, entry.revision}}, {{entry.key, record.SerializeAsString()}}};
}

}  // namespace

Report run_key_status(Context& context) {
  std::vector<std::future<Json>> futures;
  for (const QueryTarget& target : list_processes(context.ledger)) {
    futures.push_back(std::async(std::launch::async, describe_process, std::cref(context), target));
  }
  Json rows = Json::array();
  for (std::future<Json>& future : futures) rows.push_back(future.get());

  const std::vector<Key> keys = context.group_key.get_keys();
  auto records = context.ledger.list_bundles();
  std::vector<std::string> columns{"name"};
  Json sessions{{"name", "(session secrets)"}};
  for (size_t index = 0; index < keys.size(); ++index) {
    const GroupKeyring keyring = keys[index];
    size_t count = 0;
    for (auto& [bundle_id, record] : records) {
      for (const ledger::Session* session : list_sessions(record)) {
        if (unwrap_session_secret(keyring, bundle_id, *session)) ++count;
      }
    }
    sessions[columns.emplace_back(get_column_name(index))] = count;
  }
  Json table = rows;
  table.push_back(sessions);
  sessions.erase("name");
  return {{{"processes", rows}, {"session_secrets", sessions}}, format_table(table, columns)};
}

Report run_key_rewrap(Context& context) {
  // A server with another primary key would write further secrets under that key, and might not open these.
  for (const auto& [server_id, member] : context.ledger.list_members()) {
    if (member.is_evicted() || probe_key(context, {member.name(), member.control_address()}, 0) == "primary") continue;
    throw std::runtime_error(fmt::format("{} does not answer under the first key of this key file", member.name()));
  }
  size_t count = 0;
  for (std::vector<KeyValue> entries = context.ledger.read_prefix(std::string(bundle_prefix)); !entries.empty();) {
    std::vector<Transaction> transactions;
    for (; !entries.empty() && transactions.size() < max_batch_size; entries.pop_back()) {
      if (auto transaction = make_rewrap_transaction(context.group_key, entries.back())) {
        transactions.push_back(std::move(*transaction));
      }
    }
    for (const TransactionResult& result : context.ledger.commit_transactions(transactions)) {
      if (result.is_applied) {
        ++count;
      } else {
        entries.push_back(result.current.front());
      }
    }
  }
  return {{{"rewrapped_bundles", count}},
          fmt::format("encrypted the secrets of {} bundles under the primary key\n", count)};
}

}  // namespace stackbond::ctl
