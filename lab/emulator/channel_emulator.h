#pragma once

// A sans-I/O model of one channel. It stores no datagrams: transmit() computes each one's fate when it enters the
// channel, and the caller holds it until its arrival time.

#include <cstdint>
#include <optional>
#include <vector>

#include "lab/scenario/plan.h"

namespace stackbond::lab {

// mtu       The datagram is larger than the MTU.
// queue     The queue was full.
// stall     The queue was full during a stall, or the stall never ends.
// loss      The random loss process.
// outage    The periodic outage.
// blackhole A channel_blackhole fault.
STACKBOND_NAMED_ENUM(DropCause, mtu, queue, stall, loss, outage, blackhole);

struct Transmission {
  // Empty if the datagram arrives.
  std::optional<DropCause> drop_cause;
  // When the datagram arrives at the other end, or when it is dropped.
  TimePoint time;
};

class ChannelEmulator {
 public:
  // `profile` must outlive the emulator. `start` is time 0 of the run, to which the phases of `plan` refer.
  ChannelEmulator(const ChannelProfile& profile, const ChannelPlan& plan, TimePoint start);

  // Schedules a channel_stall, channel_blackhole or channel_slowdown at `origin` + fault.start. Add faults in advance:
  // a fault does not affect datagrams that were transmitted before this call.
  void add_fault(const Fault& fault, TimePoint origin);

  // `size` counts the outer IP datagram. `now` may go back slightly; the order of calls is the order in the queue.
  // The two directions share no mutable state, so each may be used by a different thread.
  Transmission transmit(Direction direction, size_t size, TimePoint now);

  // Returns the number of NAT rebindings up to `now`. The caller derives the public address and port from it, and drops
  // datagrams that are sent to earlier ones.
  [[nodiscard]] uint32_t get_nat_generation(TimePoint now) const;

 private:
  // Nanoseconds on the monotonic clock. A small datagram takes less than one microsecond at a high rate.
  using Nanoseconds = int64_t;

  struct ScheduledFault {
    Nanoseconds start = 0;
    Nanoseconds end = 0;
    // 0 for a stall, 1 for a blackhole.
    double rate_factor = 1;
    bool is_blackhole = false;
    PerDirection<bool> is_affected;
  };

  // The rate factor at some time, and the earliest time at which it can change.
  struct RateSegment {
    double factor = 1;
    Nanoseconds end = 0;
  };

  struct DirectionState {
    double nanoseconds_per_byte = 0;
    double queue_capacity_bytes = 0;
    // When the last queued datagram leaves the rate limiter.
    Nanoseconds idle_time = 0;
    Nanoseconds last_arrival = 0;
    uint64_t random_state = 0;
    bool is_dropping = false;

    // Returns a number in [0, 1).
    double draw_uniform();
  };

  [[nodiscard]] RateSegment find_rate_segment(Direction direction, Nanoseconds time) const;
  [[nodiscard]] bool is_stalled(Direction direction, Nanoseconds time) const;
  [[nodiscard]] double get_queued_bytes(Direction direction, Nanoseconds now) const;
  [[nodiscard]] Nanoseconds get_departure_time(Direction direction, size_t size, Nanoseconds now) const;
  std::optional<DropCause> find_drop_cause(Direction direction, Nanoseconds departure);
  [[nodiscard]] Nanoseconds get_delay(Nanoseconds departure) const;
  Nanoseconds draw_arrival_time(Direction direction, Nanoseconds departure);

  const ChannelProfile* profile_;
  Nanoseconds delay_;
  // The time of sample 0 of every trace. Each channel starts at its own offset.
  Nanoseconds trace_origin_;
  Nanoseconds first_outage_;
  TimePoint first_rebinding_;
  PerDirection<DirectionState> states_;
  std::vector<ScheduledFault> faults_;
};

}  // namespace stackbond::lab
