#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timing.h"
#include "wire/channel_header.h"

namespace stackbond {

// The bundles that have recently sent datagrams to a server's published port, those of them that have lost many, and
// those that have lost none.
struct SiteLossCounts {
  uint32_t measured_count = 0;
  uint32_t lossy_count = 0;
  uint32_t lossless_count = 0;

  SiteLossCounts& operator+=(const SiteLossCounts& other) {
    measured_count += other.measured_count;
    lossy_count += other.lossy_count;
    lossless_count += other.lossless_count;
    return *this;
  }
};

// Counts the gaps in the datagram numbers of the channels that enter at one worker. A subscriber can forge only those
// of its own channels, and has one vote.
class SiteLossMeter {
 public:
  static constexpr Duration verdict_lifetime = timing::stall_timeout;
  // A site avoids a lossy channel, whose next sample then takes seconds.
  static constexpr Duration lossy_verdict_lifetime = 4 * verdict_lifetime;

  // The current run of one channel's datagrams.
  struct Sample {
    uint32_t highest_number = 0;
    uint8_t expected_count = 0;
    uint8_t received_count = 0;
    uint8_t gap_count = 0;
    bool follows_lossy_sample = false;
  };

  void add_datagram(const ChannelHeader& header, Sample& sample, TimePoint now) {
    const uint32_t step = (header.datagram_number - sample.highest_number) & number_mask;
    const bool is_reordered = step == 0 || step > number_mask - max_step;
    if (!is_reordered && step > max_step) {
      sample = {header.datagram_number};
      return;
    }
    if (sample.received_count < UINT8_MAX) ++sample.received_count;
    if (is_reordered) return;
    sample.highest_number = header.datagram_number;
    if (step > 1) ++sample.gap_count;
    sample.expected_count += static_cast<uint8_t>(step);
    if (sample.expected_count >= sample_size) finish_sample(header.bundle_id, sample, now);
  }

  // A site can leave a lossy port before the sample that would prove the loss is complete.
  void finish_channel(BundleId bundle_id, Sample& sample, TimePoint now) {
    if (sample.gap_count > 0 && proves_loss(sample)) finish_sample(bundle_id, sample, now);
  }

  SiteLossCounts count_bundles(TimePoint now) {
    absl::erase_if(verdicts_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
    SiteLossCounts counts;
    for (const auto& [bundle_id, verdict] : verdicts_) counts += verdict.counts;
    return counts;
  }

 private:
  static constexpr uint32_t number_mask = 0xffffff;
  // A larger one is an outage or a new term.
  static constexpr uint32_t max_step = 64;
  // A sender gives up a packet after 800 ms, and a call fills two samples in 320 ms.
  static constexpr uint8_t sample_size = 8;
  static constexpr size_t max_verdict_count = 64;

  struct Verdict {
    SiteLossCounts counts;
    TimePoint expiry_time;
  };

  static bool has_heavy_loss(const Sample& sample) { return 4 * sample.received_count <= 3 * sample.expected_count; }

  // A single gap, as after a pause of this thread, is no loss.
  static bool proves_loss(const Sample& sample) {
    return has_heavy_loss(sample) && (sample.follows_lossy_sample ||
                                      (sample.gap_count > 1 && 2 * sample.received_count <= sample.expected_count));
  }

  void finish_sample(BundleId bundle_id, Sample& sample, TimePoint now) {
    const bool is_lossy = has_heavy_loss(sample);
    const bool is_lossless = sample.received_count >= sample.expected_count;
    if (verdicts_.size() < max_verdict_count || verdicts_.contains(bundle_id)) {
      verdicts_[bundle_id] = {{1, proves_loss(sample) ? 1U : 0U, is_lossless ? 1U : 0U},
                              now + (is_lossy ? lossy_verdict_lifetime : verdict_lifetime)};
    }
    sample = {.highest_number = sample.highest_number, .follows_lossy_sample = is_lossy};
  }

  absl::flat_hash_map<BundleId, Verdict> verdicts_;
};

}  // namespace stackbond
