#include "lab/simulator/ledger_model.h"

#include <algorithm>

namespace stackbond::lab {
namespace {

// Raft draws each election's timeout between this and twice this.
constexpr Duration election_timeout = 200ms;
// etcd writes about 15,000 keys a second, in batches that the delay of a request already includes.
constexpr Duration key_write_time = Duration(1s) / 15'000;
constexpr Duration batch_time = 128 * key_write_time;

}  // namespace

LedgerModel::LedgerModel(EventQueue& events, FabricModel& fabric, std::vector<FabricHost> hosts, uint64_t seed)
    : events_(events),
      fabric_(fabric),
      random_(seed),
      hosts_(std::move(hosts)),
      leader_(random_.draw_index(hosts_.size())) {}

void LedgerModel::update_leader() {
  if (has_majority(leader_)) {
    for (auto& [member, transaction] : std::exchange(delayed_transactions_, {})) {
      apply_later(member, std::move(transaction));
    }
  } else if (!std::exchange(is_election_queued_, true)) {
    events_.schedule_after(election_timeout + random_.draw_duration(election_timeout), [this] { elect_leader(); });
  }
}

void LedgerModel::elect_leader() {
  is_election_queued_ = false;
  const size_t first_candidate = random_.draw_index(hosts_.size());
  for (size_t offset = 0; offset < hosts_.size() && !has_majority(leader_); ++offset) {
    const size_t candidate = (first_candidate + offset) % hosts_.size();
    if (has_majority(candidate)) leader_ = candidate;
  }
  update_leader();
}

std::optional<FabricHost> LedgerModel::get_leader_host() const {
  return has_majority(leader_) ? std::optional(hosts_[leader_]) : std::nullopt;
}

Duration LedgerModel::get_consensus_delay(size_t member) const {
  std::vector<Duration> delays;
  for (size_t voter = 0; voter < hosts_.size(); ++voter) {
    if (is_running(voter) && are_peers_connected(leader_, voter))
      delays.push_back(fabric_.get_zone_delay(hosts_[leader_], hosts_[voter]));
  }
  if (2 * delays.size() <= hosts_.size()) return {};
  std::ranges::sort(delays);
  return 2 * (fabric_.get_zone_delay(hosts_[member], hosts_[leader_]) + delays[hosts_.size() / 2]);
}

bool LedgerModel::can_commit(size_t member) const {
  return is_running(member) && are_peers_connected(member, leader_) && has_majority(leader_);
}

bool LedgerModel::are_peers_connected(size_t first, size_t second) const {
  return fabric_.is_port_connected(get_member_host(first), get_member_host(second), ledger_peer_port);
}

bool LedgerModel::is_running(size_t member) const { return !is_stopped && fabric_.is_running(get_member_host(member)); }

bool LedgerModel::has_majority(size_t member) const {
  size_t vote_count = 0;
  for (size_t voter = 0; voter < hosts_.size(); ++voter) {
    if (is_running(voter) && are_peers_connected(member, voter)) ++vote_count;
  }
  return is_running(member) && 2 * vote_count > hosts_.size();
}

Duration LedgerModel::enqueue_transaction(const Transaction& transaction) {
  const TimePoint now = events_.get_time();
  if (now < limit_start_time_) return 0s;
  queue_end_time_ =
      std::max(queue_end_time_, now) + std::max<int64_t>(std::ssize(transaction.writes), 1) * key_write_time;
  return std::max<Duration>(queue_end_time_ - now - batch_time, 0s);
}

TransactionResult LedgerModel::apply_transaction(const Transaction& transaction) {
  ++transaction_count_;
  TransactionResult result;
  result.is_applied = std::ranges::all_of(transaction.conditions, [this](const Transaction::Condition& condition) {
    const auto entry = entries_.find(condition.key);
    return condition.revision == (entry == entries_.end() ? 0 : entry->second.revision);
  });
  if (!result.is_applied) {
    for (const auto& condition : transaction.conditions) result.current.push_back(read_key(condition.key));
    return result;
  }
  result.revision = ++revision_;
  for (const Transaction::Write& write : transaction.writes) {
    if (write.value) {
      notify_observers(entries_[write.key] = {write.key, *write.value, revision_});
    } else if (entries_.erase(write.key) > 0) {
      notify_observers({write.key, {}, 0});
    }
  }
  return result;
}

void LedgerModel::apply_later(size_t member, Transaction transaction) {
  if (can_commit(member)) {
    apply_transaction(transaction);
  } else {
    delayed_transactions_.emplace_back(member, std::move(transaction));
  }
}

KeyValue LedgerModel::read_key(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KeyValue{key, {}, 0} : entry->second;
}

std::vector<KeyValue> LedgerModel::read_prefix(std::string_view prefix) const {
  std::vector<KeyValue> result;
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
       ++entry) {
    result.push_back(entry->second);
  }
  return result;
}

LedgerModel::ObserverId LedgerModel::add_observer(const std::string& prefix, Observer observer) {
  observers_[prefix][++observer_count_] = std::move(observer);
  return observer_count_;
}

void LedgerModel::remove_observer(const std::string& prefix, ObserverId id) { observers_[prefix].erase(id); }

void LedgerModel::notify_observers(const KeyValue& entry) {
  const std::string_view key = entry.key;
  for (size_t index = key.find_first_of("/_"); index != std::string_view::npos;
       index = key.find_first_of("/_", index + 1)) {
    for (const size_t size : {index, index + 1}) {
      const auto observers = observers_.find(key.substr(0, size));
      if (observers == observers_.end()) continue;
      for (const auto& [id, observer] : observers->second) observer(entry);
    }
  }
}

}  // namespace stackbond::lab
