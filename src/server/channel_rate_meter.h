#pragma once

#include <array>
#include <utility>

#include "multilink/connection.h"

namespace stackbond {

// Gives each channel's rates over the last one to two seconds, so that a query need not wait for a second sample.
class ChannelRateMeter {
 public:
  struct Rates {
    uint64_t sent_bits_per_second = 0;
    uint64_t received_bits_per_second = 0;
  };

  // For a new link, whose counters are 0.
  explicit ChannelRateMeter(TimePoint now) : previous_{now}, latest_{now} {}

  // Call it at least once a second while the link carries packets.
  void sample_counters(const Connection& link, TimePoint now) {
    if (now - latest_.time < sample_interval) return;
    previous_ = std::exchange(latest_, {now});
    for (ChannelIndex index = 0; index < max_channel_count; ++index) {
      const ChannelStatus status = link.get_channel_status(index);
      latest_.sent_bytes[index] = static_cast<uint32_t>(status.own_sent_bytes);
      latest_.received_bytes[index] = static_cast<uint32_t>(status.own_received_bytes);
    }
  }

  [[nodiscard]] Rates compute_rates(ChannelIndex index, const ChannelStatus& status, TimePoint now) const {
    // After an idle period, the previous sample would dilute the traffic that has just begun.
    const bool has_resumed = latest_.time - previous_.time > 3 * sample_interval && now - latest_.time > 200ms;
    const Sample& sample = now - latest_.time >= sample_interval || has_resumed ? latest_ : previous_;
    const auto compute_rate = [&](uint64_t bytes, uint32_t sampled_bytes) {
      const uint32_t difference = static_cast<uint32_t>(bytes) - sampled_bytes;
      return static_cast<uint64_t>(8.0 * difference / to_seconds(std::max<Duration>(now - sample.time, 1ms)));
    };
    return {compute_rate(status.own_sent_bytes, sample.sent_bytes[index]),
            compute_rate(status.own_received_bytes, sample.received_bytes[index])};
  }

 private:
  static constexpr Duration sample_interval = 1s;

  // The low 32 bits of the counters suffice up to 10 Gbit/s.
  struct Sample {
    TimePoint time;
    std::array<uint32_t, max_channel_count> sent_bytes{};
    std::array<uint32_t, max_channel_count> received_bytes{};
  };

  Sample previous_;
  Sample latest_;
};

}  // namespace stackbond
