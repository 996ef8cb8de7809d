#pragma once

#include <atomic>
#include <cstdint>

namespace stackbond {

// Counts the channels that enter the group at this server. Thread-safe.
class ChannelQuota {
 public:
  explicit ChannelQuota(uint32_t max_channels) : max_channels_(max_channels) {}

  bool try_acquire_slot() {
    uint32_t count = count_.load(std::memory_order_relaxed);
    while (count < max_channels_) {
      if (count_.compare_exchange_weak(count, count + 1, std::memory_order_relaxed)) return true;
    }
    return false;
  }

  // A lower limit takes no slot away.
  void set_limit(uint32_t max_channels) { max_channels_ = max_channels; }
  void release_slot() { count_.fetch_sub(1, std::memory_order_relaxed); }
  [[nodiscard]] bool is_full() const { return count_.load(std::memory_order_relaxed) >= max_channels_; }

 private:
  std::atomic<uint32_t> max_channels_;
  std::atomic<uint32_t> count_ = 0;
};

}  // namespace stackbond
