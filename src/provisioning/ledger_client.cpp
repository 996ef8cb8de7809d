#include "provisioning/ledger_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <pwd.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "ledger/etcd/etcd_store.h"
#include "ledger/etcd/transaction_batch.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

std::string describe_actor() {
  constexpr size_t max_name_size = 64;
  const passwd* const user = getpwuid(getuid());
  std::string name = user != nullptr ? user->pw_name : std::to_string(getuid());
  if (const char* sudo_user = std::getenv("SUDO_USER")) name = fmt::format("{} as {}", sudo_user, name);
  utsname system{};
  uname(&system);
  return absl::CHexEscape(name.substr(0, max_name_size) + "@" + static_cast<const char*>(system.nodename));
}

template <typename Id, typename Record>
std::map<Id, Record> list_records(LedgerClient& client, std::string_view prefix) {
  std::map<Id, Record> records;
  for (const KeyValue& entry : client.read_prefix(std::string(prefix))) {
    if (const auto id = parse_key_id(entry.key)) records[static_cast<Id>(*id)] = parse_ledger_record<Record>(entry);
  }
  return records;
}

}  // namespace

ChangeStamp create_change_stamp() {
  static const std::string actor = describe_actor();
  return {read_wall_clock(), actor};
}

LedgerClient::LedgerClient(Store& store, WaitFunction wait_until) : store_(store), wait_until_(std::move(wait_until)) {}

LedgerClient::LedgerClient(EtcdStore& store, Duration timeout)
    : LedgerClient(store, [&store, timeout](const std::function<bool()>& is_done) {
        // Each page of a large read is a step of its own.
        uint64_t page_count = 0;
        do {
          page_count = store.get_page_count();
          if (store.run_until(is_done, timeout)) return;
        } while (store.get_page_count() != page_count);
        const std::string cause = store.get_last_error();
        throw LedgerTimeout(fmt::format("the ledger did not answer within {} s (see `stackbondctl ledger status`){}{}",
                                        to_seconds(timeout), cause.empty() ? "" : "; last error: ", cause));
      }) {}

std::map<ServerId, ledger::MemberRecord> LedgerClient::list_members() {
  return list_records<ServerId, ledger::MemberRecord>(*this, member_prefix);
}

std::map<GatewayId, ledger::GatewayRecord> LedgerClient::list_gateways() {
  return list_records<GatewayId, ledger::GatewayRecord>(*this, gateway_prefix);
}

std::map<BundleId, ledger::BundleRecord> LedgerClient::list_bundles() {
  return list_records<BundleId, ledger::BundleRecord>(*this, bundle_prefix);
}

std::vector<KeyValue> LedgerClient::read_prefix(const std::string& prefix) { return read_prefixes(prefix, {""}); }

std::vector<KeyValue> LedgerClient::read_prefixes(std::string_view base, std::vector<std::string> suffixes) {
  // Without those that another one covers, the results are disjoint and in order.
  std::ranges::sort(suffixes);
  std::vector<std::string> prefixes;
  for (const std::string& suffix : suffixes) {
    const std::string prefix = std::string(base) + suffix;
    if (prefixes.empty() || !prefix.starts_with(prefixes.back())) prefixes.push_back(prefix);
  }
  std::map<std::string, std::vector<KeyValue>> snapshots;
  std::vector<WatchId> watch_ids;
  const absl::Cleanup cancellation = [&] {
    for (const WatchId watch_id : watch_ids) store_.cancel_watch(watch_id);
  };
  watch_ids.reserve(prefixes.size());
  for (const std::string& prefix : prefixes) {
    watch_ids.push_back(store_.start_watch(prefix, [&snapshots, prefix](WatchUpdate update) {
      if (update.is_snapshot) snapshots[prefix] = std::move(update.entries);
    }));
  }
  wait_until_([&] { return snapshots.size() == prefixes.size(); });
  std::vector<KeyValue> entries;
  for (auto& [prefix, snapshot] : snapshots) std::ranges::move(snapshot, std::back_inserter(entries));
  return entries;
}

// A transaction that expects a key to be absent either succeeds or returns the key.
std::vector<KeyValue> LedgerClient::read_keys(const std::vector<std::string>& keys) {
  std::vector<Transaction> transactions;
  transactions.reserve(keys.size());
  for (const std::string& key : keys) transactions.push_back({.conditions = {{key, 0}}});
  std::vector<KeyValue> entries;
  for (TransactionResult& result : commit_transactions(transactions)) {
    entries.push_back(result.is_applied ? KeyValue{.key = keys[entries.size()]} : std::move(result.current.front()));
  }
  return entries;
}

std::vector<TransactionResult> LedgerClient::commit_transactions(const std::vector<Transaction>& transactions) {
  // Bounds the work between two timeout checks, and how far a bulk operation can delay the servers' commits.
  constexpr size_t max_pending_count = 512;
  struct Progress {
    std::vector<TransactionResult> results;
    size_t pending_count = 0;
  };
  if (const auto oversized = std::ranges::find_if_not(transactions, etcd::fits_in_batch);
      oversized != transactions.end()) {
    throw std::runtime_error(fmt::format(
        "a transaction with {} conditions and {} writes{} exceeds the ledger's limits of {} operations and {} bytes",
        oversized->conditions.size(), oversized->writes.size(),
        oversized->writes.empty() ? "" : ", first to " + oversized->writes.front().key + ",",
        etcd::max_operation_count - 1, etcd::max_batch_size));
  }
  // Shared, because callbacks may run after a timeout has ended this call.
  const auto progress = std::make_shared<Progress>(Progress{std::vector<TransactionResult>(transactions.size())});
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (progress->pending_count >= max_pending_count) {
      wait_until_([&progress] { return progress->pending_count < max_pending_count; });
    }
    ++progress->pending_count;
    store_.commit_transaction(transactions[index], [progress, index](TransactionResult result) {
      progress->results[index] = std::move(result);
      --progress->pending_count;
    });
  }
  wait_until_([&progress] { return progress->pending_count == 0; });
  if (record_revision && !transactions.empty())
    record_revision(std::ranges::max_element(progress->results, {}, &TransactionResult::revision)->revision);
  return std::move(progress->results);
}

}  // namespace stackbond
