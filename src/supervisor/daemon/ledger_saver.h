#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// Saves this member's keys on another thread before a restore replaces them, because no other copy may have them.
class LedgerSaver {
 public:
  LedgerSaver(const SupervisorConfig& config, std::filesystem::path path) : config_(config), path_(std::move(path)) {}
  ~LedgerSaver() { is_cancelled_ = true; }

  // Call it for each request to create the cluster `generation`. Returns true once the keys are saved, or etcd has not
  // answered at all. After any other failure, the next call tries again.
  bool poll_save(uint64_t generation);

  [[nodiscard]] uint64_t get_key_count() const { return key_count_; }
  // Empty unless the latest attempt has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void save_keys();

  const SupervisorConfig& config_;
  const std::filesystem::path path_;
  // That for which task_ was started.
  uint64_t generation_ = 0;
  std::string error_;
  std::atomic<uint64_t> key_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  // The last member, because its destructor waits for the thread.
  std::future<void> task_;
};

}  // namespace stackbond::supervisor
