#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/counters.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "group/epoch_log.h"
#include "ledger/store.h"
#include "wire/reasons.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(ControlCounter, control_messages_sent, heartbeat_messages_sent, bid_rounds, auctions_won,
                     awards_declined, commit_conflicts, sessions_replaced, bundles_fenced, bundles_released,
                     stall_moves, own_demotions, evictions_committed, own_evictions, channel_moves, moves_completed,
                     moves_cancelled);

// What the components of a control thread share.
class ControlContext {
 public:
  ControlContext(ServerId self, Store& store, RandomSource& random_source, TimePoint start_time)
      : self_id(self), random(random_source), now(start_time), store_(store) {}

  // Like the Store functions of the same name, but the callbacks run in run_store_callbacks(), where `now` is current.
  void commit_transaction(Transaction transaction, std::function<void(const TransactionResult&)> handle_result) {
    store_.commit_transaction(std::move(transaction), defer(std::move(handle_result)));
  }
  WatchId start_watch(std::string prefix, std::function<void(const WatchUpdate&)> handle_update) {
    return store_.start_watch(std::move(prefix), defer(std::move(handle_update)));
  }
  // An update that the store has already reported is still delivered.
  void cancel_watch(WatchId watch_id) { store_.cancel_watch(watch_id); }
  [[nodiscard]] bool has_quorum() const { return store_.has_quorum(); }
  [[nodiscard]] uint64_t get_cluster_id() const { return store_.get_cluster_id(); }

  void run_store_callbacks() {
    for (const auto& callback : std::exchange(deferred_callbacks_, {})) callback();
  }

  const ServerId self_id;
  RandomSource& random;
  TimePoint now;
  // How much longer the timeouts of failure detection are, because heartbeats or this thread are slow.
  Duration overload_extension{};
  // To the farthest monitored member, without the time in queues.
  Duration group_round_trip{};
  // A gateway answers this server, or the group has no shard.
  bool reaches_gateway = true;
  Counters<ControlCounter> counters;
  Counters<DropReason> drops;
  EpochLog epoch_log;

 private:
  template <typename Argument>
  std::function<void(Argument)> defer(std::function<void(const Argument&)> callback) {
    return [this, callback = std::move(callback)](Argument argument) {
      deferred_callbacks_.emplace_back([callback, argument = std::move(argument)] { callback(argument); });
    };
  }

  Store& store_;
  std::vector<std::function<void()>> deferred_callbacks_;
};

}  // namespace stackbond
