#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <set>
#include <vector>

#include "base/io.h"
#include "base/timing.h"

namespace stackbond {

// Whether one gateway thread makes progress towards the servers. A holder compares its own health with its
// standby's, so a fault that affects both moves no shard.
class ServiceHealth {
 public:
  explicit ServiceHealth(const StreamTransport& streams) : streams_(streams) {}

  // Call it with the time of every input and poll.
  void set_time(TimePoint now);
  // `expects_trunks` means that a member with workers answers this thread.
  void update(bool has_quorum, bool expects_trunks);
  // A worker sends a heartbeat only after the previous one was answered, so a trunk that is slow in either direction
  // has long gaps between them.
  void record_trunk_message(StreamId stream_id, bool is_heartbeat);
  // The other trunks come from the same workers at each gateway, so only their counts can be compared.
  void set_auxiliary(StreamId stream_id, bool is_auxiliary);
  void remove_trunk(StreamId stream_id) {
    trunks_.erase(stream_id);
    auxiliary_ids_.erase(stream_id);
  }
  // After a trunk has stopped working, returns the others once. A fault of large packets shows only on those that
  // carry one.
  std::vector<StreamId> take_trunks_to_test();
  // The thread has given a shard away because of its trunks or its routes. They may look better only because it holds
  // nothing now.
  void start_hold_down();

  // Returns when the thread last resumed from a stall. Silence before that proves nothing about other processes.
  [[nodiscard]] TimePoint get_stall_end_time() const { return stall_end_time_; }
  // Returns the time since `last_time` or since that stall, whichever is shorter.
  [[nodiscard]] Duration measure_silence(TimePoint last_time) const;
  // A packet that the thread has read before this time may have waited during that stall.
  [[nodiscard]] TimePoint get_stale_packet_time() const { return stall_end_time_ + timing::heartbeat_interval; }
  // Returns whether the ledger has been missing for so long that any other client would have noticed its failure too.
  [[nodiscard]] bool has_lost_ledger() const { return now_ - last_quorum_time_ >= timing::commit_timeout / 2; }
  [[nodiscard]] TimePoint get_last_no_quorum_time() const { return last_no_quorum_time_; }

  // Returns the number of trunks that are not silent, and that loss has not delayed recently.
  [[nodiscard]] uint32_t get_total_working_count() const { return total_working_count_; }
  // The same without the auxiliary ones.
  [[nodiscard]] uint32_t get_working_trunk_count() const { return working_trunk_count_; }
  // Returns its minimum over the last seconds. After a fault of the servers, trunks recover at different times.
  [[nodiscard]] uint32_t get_steady_trunk_count() const { return std::min(minimum_counts_[0], minimum_counts_[1]); }
  // Returns for how long no trunk has reached this thread, although it reaches the servers.
  [[nodiscard]] Duration measure_trunk_absence() const { return measure_silence(trunk_time_); }
  // Returns its maximum over the time in which a standby reports the same fault.
  [[nodiscard]] uint32_t get_peak_trunk_count() const { return peak_trunk_count_; }
  [[nodiscard]] bool has_late_trunk() const;
  [[nodiscard]] bool is_held_down() const { return now_ < hold_down_end_time_; }
  // Returns the duration of the latest hold-down if that began before `time` and the next one would double it, or 0.
  [[nodiscard]] Duration get_hold_down_duration_before(TimePoint time) const;

 private:
  struct Trunk {
    TimePoint message_time;
    TimePoint heartbeat_time;
    // At that heartbeat.
    uint64_t retransmission_count = 0;
    TimePoint late_time = distant_past;
  };

  void detect_lateness(StreamId stream_id, Trunk& trunk);

  const StreamTransport& streams_;
  TimePoint now_ = distant_past;
  TimePoint stall_end_time_ = distant_past;
  TimePoint last_quorum_time_ = distant_past;
  TimePoint last_no_quorum_time_ = distant_past;
  boost::container::flat_map<StreamId, Trunk> trunks_;
  std::set<StreamId> auxiliary_ids_;
  // When a trunk last had a message, or none was expected.
  TimePoint trunk_time_ = distant_past;
  // The latest late_time.
  TimePoint late_time_ = distant_past;
  uint32_t total_working_count_ = 0;
  uint32_t working_trunk_count_ = 0;
  uint32_t peak_trunk_count_ = 0;
  TimePoint peak_time_ = distant_past;
  uint32_t tested_trunk_count_ = 0;
  TimePoint next_test_time_ = distant_past;
  TimePoint next_count_time_ = distant_past;
  // Of the current period and of the previous one.
  std::array<uint32_t, 2> minimum_counts_{};
  TimePoint period_end_time_ = distant_past;
  Duration hold_down_duration_{};
  TimePoint hold_down_end_time_ = distant_past;
};

}  // namespace stackbond
