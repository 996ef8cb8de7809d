#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "lab/deployment/fault_effects.h"
#include "lab/deployment/process.h"

namespace stackbond::lab {

// A program that faults pause, kill and restart. Its resource usage accumulates over its processes. Thread-safe.
class Service {
 public:
  // Starts in RunState::killed.
  Service(std::string name, ProcessOptions options);

  // Acts only on a change, so a process that someone else has killed stays dead until a fault restarts it.
  void set_run_state(RunState state);

  // Sends SIGTERM, unless a fault has killed the process.
  void start_shutdown();
  // Starts the next process if the one that start_shutdown() signalled has ended. Returns false while that one exists.
  bool restart_after_shutdown();

  [[nodiscard]] bool is_running() const;
  [[nodiscard]] bool is_shutting_down() const;
  // Returns 0 before the first start.
  [[nodiscard]] pid_t get_process_id() const;
  [[nodiscard]] double get_cpu_seconds() const;
  [[nodiscard]] size_t get_peak_memory_bytes() const;
  // Describes the first process that ended without set_run_state(), with the end of its log.
  [[nodiscard]] std::optional<std::string> find_failure() const;

 private:
  void start_process_locked();
  [[nodiscard]] std::optional<std::string> find_failure_locked() const;

  std::string name_;
  ProcessOptions options_;
  mutable std::mutex mutex_;
  RunState state_ = RunState::killed;
  bool is_shutting_down_ = false;
  std::unique_ptr<Process> process_;
  double earlier_cpu_seconds_ = 0;
  size_t earlier_peak_memory_bytes_ = 0;
  std::optional<std::string> earlier_failure_;
};

}  // namespace stackbond::lab
