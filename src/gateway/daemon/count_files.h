#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <filesystem>

#include "gateway/counters/count_archive.h"
#include "gateway/daemon/core_port_set.h"

namespace stackbond {

using ArrivalCounts = absl::flat_hash_map<BundleId, uint64_t>;

// The service manager's descriptor store keeps a crashed process's BPF program counting: it has the program's array of
// core_slot, and the receive descriptor of the core link.
FileDescriptor take_stored_receive_descriptor();
// Call it after `ports` have started receiving. Stores their descriptors, and returns the counts of the previous
// process's array, if there is one.
ArrivalCounts replace_stored_descriptors(const CorePortSet& ports);

// One file per name. The data-plane threads write them, so `directory` should be in memory.
class CountFiles final : public CountArchive {
 public:
  explicit CountFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Call it before the threads start.
  void set_previous_arrivals(ArrivalCounts counts) { previous_arrivals_ = std::move(counts); }

  Bytes read_bytes(const std::string& name) override;
  void append_bytes(const std::string& name, ByteView bytes) override;
  void remove_bytes(const std::string& name) override;
  [[nodiscard]] uint64_t get_previous_arrival_count(BundleId bundle_id) const override;

 private:
  std::filesystem::path directory_;
  ArrivalCounts previous_arrivals_;
  std::atomic<bool> has_logged_error_ = false;
};

}  // namespace stackbond
