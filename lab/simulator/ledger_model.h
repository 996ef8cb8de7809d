#pragma once

// The replicated store: one linearizable key space, whose members share the faults of their hosts.

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "lab/simulator/fabric_model.h"
#include "ledger/store.h"

namespace stackbond::lab {

// Slow disks and lost responses.
struct LedgerDegradation {
  // Each request, response and watch update is delayed by a uniform share of this.
  Duration max_delay{};
  // The transaction applies, and the client retries it.
  double lost_response_probability = 0;
  // The watch starts over with a snapshot.
  double watch_restart_probability = 0;
};

class LedgerModel {
 public:
  // Receives each entry that is written under a prefix.
  using Observer = std::function<void(const KeyValue&)>;
  using ObserverId = uint64_t;

  LedgerModel(EventQueue& events, FabricModel& fabric, std::vector<FabricHost> hosts, uint64_t seed);

  // Call it after any change to the fabric or to is_stopped.
  void update_leader();
  // Returns nothing without a quorum.
  [[nodiscard]] std::optional<FabricHost> get_leader_host() const;
  [[nodiscard]] const std::vector<FabricHost>& get_hosts() const { return hosts_; }
  [[nodiscard]] FabricHost get_member_host(size_t member) const { return hosts_[member]; }
  // Returns what the zones add to a linearizable request at `member`: the round trips to the leader and to its
  // majority.
  [[nodiscard]] Duration get_consensus_delay(size_t member) const;
  // True if `member` is the leader or is connected to it.
  [[nodiscard]] bool can_commit(size_t member) const;

  // Until `time`, no transaction waits.
  void lift_rate_limit(TimePoint time) { limit_start_time_ = time; }
  // Returns how long `transaction` waits for earlier ones, and reserves its share of the ledger's rate.
  Duration enqueue_transaction(const Transaction& transaction);
  TransactionResult apply_transaction(const Transaction& transaction);
  // Applies `transaction` once `member` can commit, and tells nobody.
  void apply_later(size_t member, Transaction transaction);
  [[nodiscard]] KeyValue read_key(const std::string& key) const;
  [[nodiscard]] std::vector<KeyValue> read_prefix(std::string_view prefix) const;

  // `prefix` ends at a slash or an underscore of the keys. The observer must not add or remove observers.
  ObserverId add_observer(const std::string& prefix, Observer observer);
  void remove_observer(const std::string& prefix, ObserverId id);

  [[nodiscard]] uint64_t get_transaction_count() const { return transaction_count_; }

  // Applies to every member.
  bool is_stopped = false;
  LedgerDegradation degradation;

 private:
  [[nodiscard]] bool is_running(size_t member) const;
  [[nodiscard]] bool are_peers_connected(size_t first, size_t second) const;
  [[nodiscard]] bool has_majority(size_t member) const;
  void elect_leader();
  void notify_observers(const KeyValue& entry);

  EventQueue& events_;
  FabricModel& fabric_;
  RandomStream random_;
  std::vector<FabricHost> hosts_;
  size_t leader_ = 0;
  bool is_election_queued_ = false;
  Revision revision_ = 0;
  uint64_t transaction_count_ = 0;
  TimePoint limit_start_time_ = distant_past;
  TimePoint queue_end_time_ = distant_past;
  std::map<std::string, KeyValue, std::less<>> entries_;
  std::vector<std::pair<size_t, Transaction>> delayed_transactions_;
  std::map<std::string, std::map<ObserverId, Observer>, std::less<>> observers_;
  ObserverId observer_count_ = 0;
};

}  // namespace stackbond::lab
