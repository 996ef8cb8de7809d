#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "ledger/etcd/member_ports.h"
#include "supervisor/daemon/member_disk.h"
#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// Saves this member's keys on another thread before a restore replaces them, because no other copy may have them.
class LedgerSaver {
 public:
  LedgerSaver(const SupervisorConfig& config, const MemberDisk& disk) : config_(config), disk_(disk) {}
  ~LedgerSaver() { is_cancelled_ = true; }

  // Reads from the etcd at `client_port`. Without one, it reads a copy of the data directory, and etcd must not run
  // while is_running(). `generation` is that of the cluster that will replace the data.
  void start_save(uint64_t generation, std::optional<Port> client_port);
  // True from start_save() until poll_save() has taken the result.
  [[nodiscard]] bool is_started() const { return task_.valid(); }
  [[nodiscard]] bool is_running() const;
  // Returns true once the keys are saved for `generation`, or the saved file states that the data is damaged.
  bool poll_save(uint64_t generation);

  // Rises with each key, and while etcd opens the copy.
  [[nodiscard]] uint64_t get_progress_count() const { return progress_count_; }
  // Empty unless the latest attempt has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  // Returns false if no etcd answers at `client_port`.
  bool try_save_keys(Port client_port);
  void save_directory_copy();

  const SupervisorConfig& config_;
  const MemberDisk& disk_;
  // That for which task_ was started.
  uint64_t generation_ = 0;
  std::string error_;
  std::atomic<uint64_t> progress_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  // The last member, because its destructor waits for the thread.
  std::future<void> task_;
};

}  // namespace stackbond::supervisor
