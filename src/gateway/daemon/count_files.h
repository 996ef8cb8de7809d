#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <filesystem>

#include "gateway/counters/count_archive.h"

namespace stackbond {

using ArrivalCounts = absl::flat_hash_map<BundleId, uint64_t>;

// The service manager's descriptor store keeps the BPF array of core_slot for the next process. Without the array of a
// previous process, the result is empty.
ArrivalCounts read_previous_arrivals();
void store_slot_descriptor(int descriptor);

// One file per name. The data-plane threads write them, so `directory` should be in memory.
class CountFiles final : public CountArchive {
 public:
  CountFiles(std::filesystem::path directory, ArrivalCounts previous_arrivals)
      : directory_(std::move(directory)), previous_arrivals_(std::move(previous_arrivals)) {}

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
