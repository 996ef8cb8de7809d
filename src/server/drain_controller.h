#pragma once

#include "group/membership.h"
#include "ledger/slow_host_guard.h"

namespace stackbond {

// Whether a drain can succeed. What is not known counts as present.
struct DrainOutlook {
  // At a peer, for a planned move.
  bool has_free_slot = true;
  // One that is not shutting down.
  bool has_running_peer = true;
  // A gateway that holds a shard, and that a peer reaches.
  bool has_holder = true;
};

// Knows whether this server is draining, and takes it through an orderly shutdown: it waits until the bundles have
// moved and the channels enter elsewhere, leaves the group, and then finishes.
class DrainController {
 public:
  struct Load {
    uint32_t bundle_count = 0;
    size_t channel_count = 0;
    // The datagrams that have passed between this server and sites as their ingress server, since its start.
    uint64_t ingress_datagram_count = 0;
    size_t reachable_shard_count = 0;
  };

  DrainController(ControlContext& context, const Directory& directory, Membership& membership, Store& store)
      : context_(context),
        directory_(directory),
        membership_(membership),
        slow_host_guard_(store, SlowHostGuard::Role::server, to_underlying(context.self_id)) {}

  // Stops waiting for bundles and channels after `timeout`. A later call can only shorten the wait.
  void start_shutdown(Duration timeout);
  // See SlowHostGuard::update(). Without `has_available_peers` a slow server does not drain, because stalls only delay
  // the packets that a demoted peer would lose.
  void observe_thread_load(const ThreadLoad& load, bool has_available_peers);
  // `outlook` matters only during a shutdown.
  TimePoint poll(const Load& load, const DrainOutlook& outlook);

  [[nodiscard]] bool is_shutting_down() const { return state_ != State::running; }
  // Return whether an operator drains this server, whether only its own stalls do, and whether either does.
  [[nodiscard]] bool is_requested() const { return is_shutting_down() || directory_.is_drained(context_.self_id); }
  [[nodiscard]] bool is_slow() const { return slow_host_guard_.is_drained() && !is_requested(); }
  [[nodiscard]] bool is_draining() const { return is_requested() || is_slow(); }
  [[nodiscard]] bool is_finished() const { return state_ == State::finished; }

 private:
  enum class State { running, draining, leaving, finished };

  void observe_load(const Load& load);
  [[nodiscard]] bool is_ready_to_leave(const DrainOutlook& outlook) const;

  ControlContext& context_;
  const Directory& directory_;
  Membership& membership_;
  SlowHostGuard slow_host_guard_;
  State state_ = State::running;
  // When the state ends at the latest.
  TimePoint deadline_ = no_deadline;
  TimePoint drain_start_time_ = no_deadline;
  Load load_;
  TimePoint last_move_time_ = distant_past;
  TimePoint last_ingress_time_ = distant_past;
  TimePoint last_holder_time_ = distant_past;
};

}  // namespace stackbond
