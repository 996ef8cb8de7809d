#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "base/prefetch.h"

namespace stackbond {

// A kernel newer than 6.1 can enqueue the packets of several CPUs into a qdisc in one step, and then reports success to
// every sender. This class finds the drops that no write has reported, from the qdiscs' own counts. It reads them on a
// thread of its own, because that can wait for the RTNL lock. Thread-safe.
class QdiscMonitor {
 public:
  explicit QdiscMonitor(size_t writer_count) : writers_(writer_count) {}

  // Selects the devices whose root qdiscs count, in the network namespace of the caller. With none, no check waits.
  // Calls must not be concurrent.
  void set_devices(std::set<unsigned> interface_indexes);

  // Calls `write_packets`, which returns how many packets the kernel has refused.
  template <typename Function>
  void record_write(size_t writer_index, const Function& write_packets) {
    Writer& writer = writers_[writer_index];
    const std::scoped_lock lock(writer.mutex);
    writer.refused_count += static_cast<uint32_t>(write_packets());
  }

  // See the functions of CorePort with these names.
  uint64_t request_drop_check();
  [[nodiscard]] bool is_drop_check_finished(uint64_t check_number) const { return finished_number_ >= check_number; }
  // Returns the number of checks that could not rule out an unreported drop.
  [[nodiscard]] uint64_t get_failed_check_count() const { return failed_check_count_; }

 private:
  struct alignas(cache_line_size) Writer {
    std::mutex mutex;
    uint32_t refused_count = 0;
  };

  // The counts wrap, as the kernel's do. A write can be in progress while `drop_count` is read, so the writers' count
  // of that moment has two bounds.
  struct Sample {
    uint32_t min_refused_count = 0;
    uint32_t drop_count = 0;
    uint32_t max_refused_count = 0;
  };

  uint32_t sum_refused_counts();
  // Returns nothing after an error.
  std::optional<Sample> read_sample(const std::set<unsigned>& interface_indexes);
  void run_checks(const std::stop_token& stop_token, std::optional<Sample> previous);

  std::vector<Writer> writers_;
  std::atomic<bool> has_devices_ = false;
  std::atomic<uint64_t> finished_number_ = 0;
  std::atomic<uint64_t> failed_check_count_ = 0;
  // Guards the next two members.
  std::mutex mutex_;
  std::set<unsigned> interface_indexes_;
  uint64_t requested_number_ = 0;
  std::condition_variable_any has_request_;
  std::jthread thread_;
};

}  // namespace stackbond
