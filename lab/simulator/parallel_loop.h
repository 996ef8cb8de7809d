#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace stackbond::lab {

// Runs many short rounds of independent tasks.
class ParallelLoop {
 public:
  // `thread_count` includes the caller of run_tasks().
  explicit ParallelLoop(size_t thread_count);
  ParallelLoop(const ParallelLoop&) = delete;
  ParallelLoop& operator=(const ParallelLoop&) = delete;
  ~ParallelLoop();

  // Calls `run_task` once for each index below `task_count`, and returns after all calls. Rethrows a task's exception.
  void run_tasks(size_t task_count, absl::FunctionRef<void(size_t)> run_task);

 private:
  void run_thread();
  void run_unclaimed_tasks();

  std::optional<absl::FunctionRef<void(size_t)>> run_task_;
  // Negative ends the threads.
  alignas(64) std::atomic<int> unclaimed_count_ = 0;
  alignas(64) std::atomic<int> unfinished_count_ = 0;
  std::mutex exception_mutex_;
  std::exception_ptr exception_;
  std::vector<std::jthread> threads_;
};

}  // namespace stackbond::lab
