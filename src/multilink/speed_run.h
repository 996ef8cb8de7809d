#pragma once

// One end of a SpeedStep. Its datagrams have the header of data, then the step's identifier, which only the two ends
// know, and then filler. They bypass the link, so neither its congestion control nor a rate plan limits them.

#include "multilink/link.h"
#include "wire/channel_header.h"
#include "wire/site_documents.h"

namespace stackbond {

class SpeedRun {
 public:
  static constexpr uint32_t max_rate_kbps = 1'500'000;
  static constexpr Duration max_duration = 2s;
  // After its creation, a run sends and counts nothing beyond this time.
  static constexpr Duration lifetime = 12s;

  // Returns whether `step` keeps the limits above.
  static bool is_valid_step(const SpeedStep& step);

  SpeedRun(const SpeedStep& step, TimePoint now) : step_(step), creation_time_(now) {}

  [[nodiscard]] const SpeedStep& get_step() const { return step_; }
  [[nodiscard]] TimePoint get_expiry_time() const { return creation_time_ + lifetime; }

  // Sends the datagrams that are due, from the first call on. `header` needs no channel. Returns the next deadline.
  TimePoint send_datagrams(ChannelHeader header, size_t datagram_size, LinkListener& output, TimePoint now);

  // Returns false unless `datagram` belongs to the step. `link_bytes` is the channel's ChannelStatus::received_bytes,
  // because the subscriber's traffic takes a part of the line too.
  bool try_count_datagram(ByteView datagram, uint64_t link_bytes, TimePoint now);
  // Returns the time at which the measurement ends, unless a further datagram arrives.
  [[nodiscard]] TimePoint get_end_time() const;
  // Returns the rate of IP packets in kbit/s, or nothing before get_end_time().
  [[nodiscard]] std::optional<uint32_t> compute_result(TimePoint now) const;

 private:
  struct Sample {
    TimePoint time = distant_past;
    uint64_t bytes = 0;
  };

  [[nodiscard]] Duration get_duration() const { return step_.duration_ms * 1ms; }

  SpeedStep step_;
  TimePoint creation_time_;
  // Of the first datagram that was sent or received.
  std::optional<TimePoint> start_time_;
  uint64_t own_bytes_ = 0;
  // The measurement skips the first third, in which a shaper passes its burst.
  Sample first_sample_;
  Sample last_sample_;
};

}  // namespace stackbond
