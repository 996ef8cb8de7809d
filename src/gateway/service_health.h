#pragma once

#include <map>

#include "base/io.h"
#include "base/time.h"

namespace stackbond {

// Whether one gateway thread makes progress towards the core, the servers and the ledger. A holder compares its own
// health with its standby's, so a fault that affects both moves no shard.
class ServiceHealth {
 public:
  struct Sample {
    TimePoint last_probe_return_time;
    TimePoint last_trunk_message_time;
    bool has_quorum = false;
    bool has_active_server = false;
    bool serves_shard = false;
  };

  // Call it with the time of every input and poll.
  void set_time(TimePoint now);
  void update(const Sample& sample);
  // An owner sends a heartbeat only after the previous one was answered, so a trunk that is slow in either direction
  // has long gaps between them.
  void record_trunk_heartbeat(StreamId stream_id);
  void remove_trunk(StreamId stream_id) { trunks_.erase(stream_id); }
  // The thread has given a shard away because of its trunks. Without trunks it cannot see whether the cause persists.
  void start_hold_down();

  // Returns when the thread last resumed from a stall. Silence before that proves nothing about other processes.
  [[nodiscard]] TimePoint get_stall_end_time() const { return stall_end_time_; }
  [[nodiscard]] TimePoint get_last_no_quorum_time() const { return last_no_quorum_time_; }
  [[nodiscard]] bool has_lost_ledger() const;

  [[nodiscard]] bool is_path_down() const;
  // Returns whether the probes have returned for as long as is_path_down() needs.
  [[nodiscard]] bool has_stable_path() const;

  [[nodiscard]] bool has_lost_servers() const;
  // Returns whether most trunks have been late recently.
  [[nodiscard]] bool has_late_trunks() const;
  // Returns whether servers send messages, or have no reason to.
  [[nodiscard]] bool may_reach_servers() const;
  [[nodiscard]] bool is_degraded() const { return late_start_time_ != no_deadline || now_ < hold_down_end_time_; }

 private:
  struct Trunk {
    TimePoint heartbeat_time;
    // The latest heartbeat that ended a long gap.
    TimePoint late_heartbeat_time = distant_past;
  };

  [[nodiscard]] Duration measure_silence(TimePoint last_time) const;
  [[nodiscard]] bool are_most_trunks_late() const;

  TimePoint now_ = distant_past;
  Sample sample_{distant_past, distant_past};
  TimePoint stall_end_time_ = distant_past;
  TimePoint last_quorum_time_ = distant_past;
  TimePoint last_no_quorum_time_ = distant_past;
  // Since when probes have returned without a gap, or no_deadline.
  TimePoint path_start_time_ = no_deadline;
  std::map<StreamId, Trunk> trunks_;
  // The latest late_heartbeat_time.
  TimePoint late_heartbeat_time_ = distant_past;
  // Since when most trunks have been late, or no_deadline.
  TimePoint late_start_time_ = no_deadline;
  Duration hold_down_duration_{};
  TimePoint hold_down_end_time_ = distant_past;
};

}  // namespace stackbond
