#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "ledger/etcd/supervisor.pb.h"

namespace stackbond::supervisor {

// Decides whether this member's disk is too slow for the leader of its cluster (journal/slow_ledger_disks.md).
class DiskComparison {
 public:
  // `duration` is that of one write of the disk version, which takes two calls of fsync.
  void record_write(Duration duration) { write_durations_ = {write_durations_[1], duration}; }
  // `statuses` has the answers of one poll, by endpoint.
  void record_statuses(const std::map<std::string, Status>& statuses);

  // The value for Status.write_duration_ms.
  [[nodiscard]] uint32_t get_write_duration_ms() const;
  // Returns the voter with the fastest disk, if this disk is slow and a quorum of `member_count` has much faster ones.
  [[nodiscard]] std::optional<std::string> find_faster_leader(size_t member_count) const;

 private:
  std::array<Duration, 2> write_durations_{};
  // By endpoint, the member's own disk version in its latest answer.
  std::map<std::string, uint64_t> disk_versions_;
  // By endpoint. A hung disk keeps its last duration, so only voters that have written since the previous poll count.
  std::map<std::string, Duration> voter_durations_;
};

}  // namespace stackbond::supervisor
