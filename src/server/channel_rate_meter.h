#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "multilink/connection.h"

namespace stackbond {

// Gives each channel's rates over the last one to two seconds, so that a query need not wait for a second sample.
// It also keeps each channel's highest downstream rate, which shows a later loss of capacity.
class ChannelRateMeter {
 public:
  struct Rates {
    uint64_t sent_bits_per_second = 0;
    uint64_t received_bits_per_second = 0;
    uint64_t peak_bits_per_second = 0;
    Duration peak_age{};
    // Of the downstream datagrams of about the last 10 s, unless those are too few.
    std::optional<double> loss_fraction;
  };

  // For a new link, whose counters are 0.
  explicit ChannelRateMeter(TimePoint now) : start_time_(now), previous_{now}, latest_{now} {}

  // Call it at least once a second while the link carries packets.
  void sample_counters(const auto& link, TimePoint now) {
    if (now - latest_.time < sample_interval) return;
    previous_ = std::exchange(latest_, {now});
    for (ChannelIndex index = 0; index < max_channel_count; ++index) {
      const ChannelStatus status = link.get_channel_status(index);
      latest_.sent_bytes[index] = static_cast<uint32_t>(status.own_sent_bytes);
      latest_.received_bytes[index] = static_cast<uint32_t>(status.own_received_bytes);
      update_peak(index, status);
      losses_[index] = extend_losses(losses_[index], status, latest_.time - previous_.time);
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
    const Losses losses = extend_losses(losses_[index], status, now - latest_.time);
    return {compute_rate(status.own_sent_bytes, sample.sent_bytes[index]),
            compute_rate(status.own_received_bytes, sample.received_bytes[index]),
            uint64_t{peaks_[index].kilobits_per_second} * 1000, now - start_time_ - peaks_[index].time,
            losses.sent_count < min_loss_sample_count
                ? std::nullopt
                : std::optional<double>(std::min(losses.lost_count / losses.sent_count, 1.0F))};
  }

 private:
  static constexpr Duration sample_interval = 1s;
  // After this time, a lower capacity is the channel's normal one.
  static constexpr std::chrono::hours peak_lifetime{24};

  static constexpr Duration loss_time_constant = 10s;
  // A few datagrams give no loss rate.
  static constexpr float min_loss_sample_count = 128;

  struct Losses {
    // These two decay exponentially.
    float sent_count = 0;
    float lost_count = 0;
    // The low bits of the link's counters that they include.
    uint32_t total_sent_count = 0;
    uint32_t total_lost_count = 0;
  };

  struct Peak {
    uint32_t kilobits_per_second = 0;
    // Since start_time_.
    std::chrono::duration<int32_t> time{};
  };

  // The low 32 bits of the counters suffice up to 10 Gbit/s.
  struct Sample {
    TimePoint time;
    std::array<uint32_t, max_channel_count> sent_bytes{};
    std::array<uint32_t, max_channel_count> received_bytes{};
  };

  static Losses extend_losses(const Losses& losses, const ChannelStatus& status, Duration elapsed_time) {
    const auto decay = static_cast<float>(std::exp(-to_seconds(elapsed_time) / to_seconds(loss_time_constant)));
    const auto sent_count = static_cast<uint32_t>(status.sent_datagrams);
    const auto lost_count = static_cast<uint32_t>(status.lost_datagrams);
    // A channel that is created again starts from 0.
    const auto subtract = [](uint32_t count, uint32_t earlier_count) {
      return static_cast<float>(count >= earlier_count ? count - earlier_count : count);
    };
    return {decay * (losses.sent_count + subtract(sent_count, losses.total_sent_count)),
            decay * (losses.lost_count + subtract(lost_count, losses.total_lost_count)), sent_count, lost_count};
  }

  // Either figure alone can be too high: the estimate during a probe, and the sent rate while a queue fills.
  void update_peak(ChannelIndex index, const ChannelStatus& status) {
    const uint32_t sent_bytes = latest_.sent_bytes[index] - previous_.sent_bytes[index];
    const double bits_per_second = std::min(8.0 * sent_bytes / to_seconds(latest_.time - previous_.time),
                                            static_cast<double>(status.rate_bits_per_second));
    const Peak peak{static_cast<uint32_t>(bits_per_second / 1000),
                    std::chrono::floor<decltype(Peak::time)>(latest_.time - start_time_)};
    if (peak.kilobits_per_second >= peaks_[index].kilobits_per_second || peak.time - peaks_[index].time > peak_lifetime)
      peaks_[index] = peak;
  }

  TimePoint start_time_;
  Sample previous_;
  Sample latest_;
  std::array<Peak, max_channel_count> peaks_{};
  std::array<Losses, max_channel_count> losses_{};
};

}  // namespace stackbond
