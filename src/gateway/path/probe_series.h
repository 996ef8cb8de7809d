#pragma once

// A thread sends its probes in rounds. Silence is counted in rounds and dated by send times, so neither a stall of the
// thread nor a slow core is held against a path.

#include <array>
#include <bit>

#include "base/timing.h"
#include "gateway/path/probe_writer.h"

namespace stackbond {

inline constexpr Duration probe_interval = timing::heartbeat_interval / 2;

// A failure within a shorter interval between two rounds is in no figure.
inline constexpr Duration max_unlisted_gap = 2 * probe_interval;

constexpr int count_rounds(Duration duration) { return static_cast<int>(duration / probe_interval); }

// A path has failed after so many rounds without a return, which is progress_timeout after its last one.
inline constexpr int failure_round_count = count_rounds(timing::progress_timeout) - 1;

class ProbeRounds {
 public:
  // A later return is ignored.
  static constexpr uint64_t max_age = 63;

  void start_round(TimePoint now) { send_times_[++round_ % send_times_.size()] = now; }
  [[nodiscard]] uint64_t get_round() const { return round_; }
  // The current round has the age 0.
  [[nodiscard]] TimePoint get_send_time(uint64_t age) const { return send_times_[(round_ - age) % send_times_.size()]; }

 private:
  uint64_t round_ = max_age;
  std::array<TimePoint, max_age + 1> send_times_{};
};

// The probes to one address through one router, in the recent rounds.
class ProbeSeries {
 public:
  // Call it at the start of each round.
  void advance_round() {
    if (list_unanswered() != 0) silent_round_count_ = std::min(silent_round_count_ + 1, max_silent_round_count);
    sent_ <<= 1;
    returned_ <<= 1;
  }
  void record_send() { sent_ |= 1; }
  void record_return(uint64_t age, ProbeFlow flow) {
    returned_ |= uint64_t{1} << age;
    silent_round_count_ = 0;
    has_returned_ = true;
    flow_ = flow;
  }

  [[nodiscard]] bool is_sent(uint64_t age) const { return (sent_ >> age & 1) != 0; }
  [[nodiscard]] bool is_returned(uint64_t age) const { return (returned_ >> age & 1) != 0; }
  [[nodiscard]] bool has_ever_returned() const { return has_returned_; }
  // Returns the rounds that have ended with an unanswered probe since the latest return.
  [[nodiscard]] int get_silent_round_count() const { return silent_round_count_; }
  // One late or lost probe does not end this.
  [[nodiscard]] bool is_returning() const { return has_returned_ && silent_round_count_ < 2; }
  [[nodiscard]] bool has_failed() const { return silent_round_count_ >= failure_round_count; }
  // Returns for how many rounds the oldest probe after the latest returned one has been on its way.
  [[nodiscard]] int count_pending_rounds() const { return static_cast<int>(std::bit_width(list_unanswered())); }
  // Returns the flow of the latest return.
  [[nodiscard]] ProbeFlow get_flow() const { return flow_; }
  // A silent series tries other flows, because its own may take a dead member of a link aggregate.
  [[nodiscard]] ProbeFlow select_flow(uint64_t round) const {
    return silent_round_count_ < 2 ? flow_ : ProbeFlow::from_round(round);
  }

 private:
  static constexpr int max_silent_round_count = 1 << 20;

  [[nodiscard]] uint64_t list_unanswered() const { return sent_ & ~returned_ & (returned_ - 1); }

  // Bit N is the round with the age N.
  uint64_t sent_ = 0;
  uint64_t returned_ = 0;
  int silent_round_count_ = 0;
  bool has_returned_ = false;
  ProbeFlow flow_;
};

}  // namespace stackbond
