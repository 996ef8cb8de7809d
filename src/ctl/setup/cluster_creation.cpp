#include "ctl/setup/cluster_creation.h"

#include <fmt/ranges.h>

#include <thread>

#include "ctl/ledger_client.h"
#include "ledger/etcd/etcd_store.h"
#include "ledger/etcd/member_ports.h"
#include "ledger/keys.h"
#include "supervisor/start_decision.h"

namespace stackbond {

ClusterCreation::ClusterCreation(const EtcdOptions& options, Duration timeout)
    : options_(options), timeout_(timeout), client_(options) {
  wait_for_members({});
}

bool ClusterCreation::has_cluster(supervisor::Phase phase) const {
  return std::ranges::any_of(statuses_, [&](const auto& entry) {
    const supervisor::Cluster& cluster = entry.second.disk().cluster();
    return cluster.generation() != 0 && cluster.phase() == phase;
  });
}

bool ClusterCreation::has_waiting_client() {
  std::this_thread::sleep_for(supervisor::witness_timeout);
  wait_for_members({});
  return std::ranges::any_of(statuses_, [](const auto& entry) { return entry.second.has_waiting_client(); });
}

void ClusterCreation::stage_cluster(supervisor::Phase phase) {
  // The clock orders this cluster after one that only a detached disk remembers.
  auto generation = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms);
  for (const auto& [endpoint, status] : statuses_)
    generation = std::max(generation, status.disk().cluster().generation() + 1);
  request_.mutable_cluster()->set_generation(generation);
  request_.mutable_cluster()->set_phase(phase);
  wait_for_members(request_);
}

void ClusterCreation::store_contents(const LedgerContents& contents) {
  EtcdOptions staging_options = options_;
  for (std::string& endpoint : staging_options.endpoints)
    endpoint = get_member_address(endpoint, supervisor::Port::staging);
  EtcdStore store(staging_options);
  LedgerClient client(store, timeout_);
  std::vector<Transaction> transactions;
  // Several keys share a transaction and its condition, which costs etcd as much as a write.
  constexpr size_t max_write_count = 32;
  constexpr size_t max_shared_value_size = 1024;
  for (const auto& [key, value] : contents) {
    if (transactions.empty() || transactions.back().writes.size() == max_write_count ||
        value.size() > max_shared_value_size)
      transactions.push_back({{{key, 0}}});
    transactions.back().writes.push_back({key, value});
  }
  const std::vector<TransactionResult> results = client.commit_transactions(transactions);
  for (size_t index = 0; index < results.size(); ++index) {
    // After a lost response, the repeat finds the first attempt's write.
    if (!results[index].is_applied && results[index].current.front().value != transactions[index].writes.front().value)
      throw std::runtime_error("the new cluster holds other keys than were written to it");
  }
}

void ClusterCreation::open_cluster() {
  request_.mutable_cluster()->set_phase(supervisor::OPEN);
  wait_for_members(request_);
}

void ClusterCreation::wait_for_members(const supervisor::Request& request) {
  const auto is_ready = [&](const supervisor::Status& status) {
    if (!request.has_cluster()) return true;
    const supervisor::Cluster& cluster = status.disk().cluster();
    return cluster.generation() == request.cluster().generation() && cluster.phase() == request.cluster().phase() &&
           (cluster.phase() != supervisor::OPEN || status.state() == "voter");
  };
  const TimePoint deadline = read_monotonic_clock() + timeout_;
  while (true) {
    statuses_ = client_.call_supervisors(request, 1s);
    std::vector<std::string> causes;
    for (const std::string& endpoint : options_.endpoints) {
      const auto entry = statuses_.find(endpoint);
      if (entry == statuses_.end()) {
        causes.push_back(client_.describe_failure(endpoint, supervisor::Port::supervisor));
      } else if (!is_ready(entry->second)) {
        causes.push_back(fmt::format("{} is in the state {}", endpoint, entry->second.state()));
      }
    }
    if (causes.empty()) return;
    if (read_monotonic_clock() >= deadline) {
      throw std::runtime_error(fmt::format("stackbond-ledger must run on every member; after {} s, {}",
                                           to_seconds(timeout_), fmt::join(causes, ", ")));
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace stackbond
