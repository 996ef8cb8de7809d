#pragma once

#include "base/time.h"
#include "base/token_bucket.h"

namespace stackbond {

// Times the probes, port changes and relay requests of one channel while it does not work.
class PathState {
 public:
  // The channel works, or starts afresh.
  void reset();
  // The silence had its cause at the server. The episode's port changes and its request for relayed replies are void.
  void restart_port_search(TimePoint now);
  // Starts an episode of probing, unless one is running. The first probe is due at once.
  void start_probing(TimePoint now);
  [[nodiscard]] bool is_probing() const { return start_time_ != no_deadline; }
  [[nodiscard]] Duration get_probing_duration(TimePoint now) const {
    return is_probing() ? now - start_time_ : Duration::zero();
  }

  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  // Records a probe and schedules the next one after `min_interval`. The interval grows with the episode, up to
  // `max_interval`.
  void schedule_probe(Duration min_interval, Duration max_interval, TimePoint now);
  [[nodiscard]] TimePoint get_last_probe_time() const { return last_probe_time_; }
  void postpone_probe(TimePoint time) { probe_time_ = time; }
  [[nodiscard]] bool has_changed_port() const { return port_change_count_ > 0; }
  // Returns the start of the episode or its latest port change.
  [[nodiscard]] TimePoint get_port_time() const { return port_time_; }

  // `rtt` is zero if it is unknown. `is_searching` means that no other channel works either. A search is faster if
  // `silence_start_time`, the link's latest arrival, is long before it; no_deadline prevents that.
  [[nodiscard]] TimePoint get_port_change_time(Duration rtt, bool is_searching, TimePoint silence_start_time) const;
  void handle_port_change(Duration rtt, TimePoint now);
  // Returns whether a channel that works with heavy loss may try another port, and so another server.
  bool try_leave_lossy_port(TimePoint now) { return lossy_port_budget_.try_acquire_token(now); }
  void handle_arrival(bool is_relayed, bool follows_gap, TimePoint now);
  [[nodiscard]] bool requests_relay(TimePoint now) const { return now < relay_end_time_; }

 private:
  // The burst covers a search up to the resume limit. The rate bounds the probes of a channel that keeps stalling, as
  // all do when the servers are overloaded.
  static constexpr Duration sustained_probe_interval = 500ms;
  static constexpr int max_probe_burst_count = 50;

  // With two servers, six ports miss the working one for 1 channel in 64. A lossy modem then tries one a minute.
  static constexpr Duration lossy_port_interval = 60s;
  static constexpr int max_lossy_port_count = 6;

  void request_relay(TimePoint now);
  void cancel_relay() { relay_end_time_ = distant_past; }

  TimePoint start_time_ = no_deadline;
  TimePoint probe_time_ = no_deadline;
  TimePoint last_probe_time_ = distant_past;
  // The start of the episode or its latest port change.
  TimePoint port_time_;
  TimePoint relay_end_time_ = distant_past;
  Duration relay_duration_{};
  int port_change_count_ = 0;
  // This episode has started a relay period, and no relay period had just ended.
  bool has_started_relay_ = false;
  bool was_arrival_direct_ = false;
  TokenBucket probe_budget_{sustained_probe_interval, max_probe_burst_count};
  TokenBucket lossy_port_budget_{lossy_port_interval, max_lossy_port_count};
};

}  // namespace stackbond
