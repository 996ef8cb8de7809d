#pragma once

#include <deque>

#include "gateway/path/probe_series.h"

namespace stackbond {

enum class WriteVerdict : uint8_t { pending, confirmed, unconfirmed };

// Follows each batch of upstream packets of one family with a probe on the same path. The batch has reached the router
// if that probe and the previous one return.
class WriteConfirmer {
 public:
  // After so many rounds without a return, the writes stop.
  static constexpr int suspicion_round_count = 3;
  // A probe is lost once one that was sent this much later has returned.
  static constexpr Duration max_reordering = suspicion_round_count * probe_interval;

  // Returns the number of the probe that will follow the packet.
  uint64_t request_probe() {
    is_requested_ = true;
    return get_next_number();
  }
  [[nodiscard]] bool is_requested() const { return is_requested_; }
  // Without `is_proof`, the probe's return confirms nothing.
  void write_probe(ProbeTarget target, bool is_proof, TimePoint now, ProbeWriter& writer);
  void record_return(const ProbeLabel& label);
  void advance_round() { silent_round_count_ = std::min(silent_round_count_ + 1, loss_round_count); }
  // Declares the unreturned probes from before `time` as lost. Forgets those that had a verdict at the previous call.
  void declare_losses(TimePoint time);
  // The kernel has dropped some packet that was written up to now, so no probe so far proves its batch or the next.
  void reject_pending_probes();
  // Call it when the writes change their path.
  void discard_probes();

  // Returns distant_past for a forgotten probe.
  [[nodiscard]] TimePoint find_send_time(const ProbeLabel& label) const {
    const uint64_t age = label.get_age(get_next_number() - 1);
    return age < probes_.size() ? probes_[probes_.size() - 1 - age].send_time : distant_past;
  }
  [[nodiscard]] WriteVerdict get_verdict(uint64_t number) const;
  [[nodiscard]] bool is_returning() const { return silent_round_count_ < suspicion_round_count; }
  // Until then a slow core costs only time.
  [[nodiscard]] bool has_timed_out() const { return silent_round_count_ == loss_round_count; }
  // Returns the latest send time of a probe that has returned.
  [[nodiscard]] TimePoint get_returned_send_time() const { return returned_send_time_; }

 private:
  static constexpr int loss_round_count = count_rounds(timing::resume_limit);

  struct Probe {
    TimePoint send_time;
    bool is_proof = false;
    WriteVerdict verdict = WriteVerdict::pending;
  };

  [[nodiscard]] uint64_t get_next_number() const { return first_number_ + probes_.size(); }

  // The first has the number `first_number_`.
  std::deque<Probe> probes_;
  uint64_t first_number_ = 0;
  bool is_requested_ = false;
  int silent_round_count_ = suspicion_round_count;
  TimePoint returned_send_time_ = distant_past;
  TimePoint obsolete_before_ = distant_past;
};

}  // namespace stackbond
