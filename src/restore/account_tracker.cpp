#include "restore/account_tracker.h"

#include <fmt/core.h>

#include <thread>

#include "ledger/etcd/etcd_store.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

AccountTracker::AccountTracker(const SurveyOptions& survey_options, LedgerContents accounts, EtcdOptions ledger_options,
                               Duration ledger_timeout)
    : accounts_(std::move(accounts)), ledger_options_(std::move(ledger_options)), ledger_timeout_(ledger_timeout) {
  for (const SocketAddress& address : survey_options.extra_addresses) {
    tasks_[address] = std::async(std::launch::async, [this, survey_options, address] {
      store_accounts(poll_until_exit(survey_options, address));
    });
  }
}

std::vector<std::string> AccountTracker::wait_for_gateways() {
  // A gateway tries each member at least four times per second.
  constexpr Duration exit_timeout = 3s;
  deadline_ = read_monotonic_clock() + exit_timeout;
  std::vector<std::string> warnings;
  for (auto& [address, task] : tasks_) {
    try {
      task.get();
    } catch (const std::runtime_error& error) {
      warnings.push_back(fmt::format("the counters of the gateway at {} lack the last seconds: {}", address.to_string(),
                                     error.what()));
    }
  }
  return warnings;
}

GroupKnowledge AccountTracker::poll_until_exit(SurveyOptions options, const SocketAddress& address) const {
  constexpr Duration poll_interval = 10ms;
  // A new connection could reach the restarted process.
  options.connect = [send_request = options.connect(address)](const SocketAddress& /*address*/) {
    return send_request;
  };
  options.extra_addresses = {address};
  options.stopped_hosts.clear();
  options.follows_peers = false;
  GroupKnowledge knowledge;
  for (bool is_first_poll = true; read_monotonic_clock() < deadline_.load(); is_first_poll = false) {
    try {
      knowledge = survey_group({}, options);
    } catch (const std::runtime_error&) {
      return knowledge;
    }
    // A gateway that started without the ledger has counted nothing, and does not exit.
    if (is_first_poll && knowledge.shards.empty()) return knowledge;
    std::this_thread::sleep_for(poll_interval);
  }
  throw std::runtime_error("it has not noticed the restored ledger");
}

void AccountTracker::store_accounts(GroupKnowledge knowledge) const {
  // A standby's copies are older than the holder's.
  std::erase_if(knowledge.records, [&](const management::CachedRecord& cached) {
    return !knowledge.shards.contains(static_cast<ShardId>(cached.shard_id()));
  });
  LedgerContents merged_accounts = accounts_;
  merge_accounts(merged_accounts, knowledge);
  const auto get_restored_value = [&](const std::string& key) {
    return accounts_.contains(key) ? accounts_.at(key) : std::string();
  };
  std::vector<std::string> keys;
  for (const auto& [key, value] : merged_accounts) {
    if (value != get_restored_value(key)) keys.push_back(key);
  }
  if (keys.empty()) return;
  EtcdStore store(ledger_options_);
  LedgerClient client(store, ledger_timeout_);
  std::vector<Transaction> transactions;
  for (const KeyValue& entry : client.read_keys(keys)) {
    if (entry.value == get_restored_value(entry.key))
      transactions.push_back(make_replacement(entry, merged_accounts.at(entry.key)));
  }
  client.commit_transactions(transactions);
}

}  // namespace stackbond
