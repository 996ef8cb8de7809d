#pragma once

#include <algorithm>
#include <optional>

#include "wire/handshake.h"

namespace stackbond {

// Times the stall reports of one term. A round of reports goes out on every channel, together with probes. Replies to
// two rounds whose probes got no answer show that the channels work and the owner does not. Lossy channels
// can produce that by chance, so a burst of probes follows each earlier reply, and recent loss requires another round.
class StallReporter {
 public:
  struct Round {
    uint32_t number = 0;
    StallReport report;
  };

  // `stall_start_time` is that of the link. Returns the round that is due, if any.
  std::optional<Round> poll(TimePoint stall_start_time, TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return stall_ ? std::min(stall_->next_round_time, stall_->next_probe_time) : no_deadline;
  }
  // Returns false if `round_number` is not one of the current stall.
  bool handle_reply(uint32_t round_number, const StallReply& reply, TimePoint now);
  // Returns true if a probe of the burst is due on each of `channel_count` channels.
  bool take_due_probes(size_t channel_count, TimePoint now);
  void start_term() { stall_.reset(); }

 private:
  struct Stall {
    TimePoint start_time;
    TimePoint next_round_time;
    uint32_t first_round_number = 0;
    // The latest round with a reply, and how many have had one since the channels last failed.
    uint32_t answered_round_number = 0;
    int answered_round_count = 0;
    TimePoint reply_time = distant_past;
    uint64_t challenge = 0;
    int required_round_count = 0;
    // Of the running burst, over all channels.
    int remaining_probe_count = 0;
    TimePoint next_probe_time = no_deadline;
  };

  [[nodiscard]] bool is_proven() const { return stall_->answered_round_count >= stall_->required_round_count; }

  std::optional<Stall> stall_;
  uint32_t last_round_number_ = 0;
  TimePoint lossy_until_ = distant_past;
};

}  // namespace stackbond
