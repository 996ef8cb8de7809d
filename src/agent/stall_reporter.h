#pragma once

#include <optional>

#include "wire/handshake.h"

namespace stackbond {

// Times the stall reports of one term. A round of reports goes out on every channel, together with probes. Replies to
// two rounds whose probes got no answer show that the channels work and the owner does not.
class StallReporter {
 public:
  struct Round {
    uint32_t number = 0;
    StallReport report;
  };

  // `stall_start_time` is that of the link. Returns the round that is due, if any.
  std::optional<Round> poll(TimePoint stall_start_time, TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return stall_ ? stall_->next_round_time : no_deadline; }
  // Returns false if `round_number` is not one of the current stall.
  bool handle_reply(uint32_t round_number, const StallReply& reply, TimePoint now);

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
  };

  std::optional<Stall> stall_;
  uint32_t last_round_number_ = 0;
};

}  // namespace stackbond
