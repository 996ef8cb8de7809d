#include "lab/simulator/parallel_loop.h"

#include <utility>

namespace stackbond::lab {

ParallelLoop::ParallelLoop(size_t thread_count) {
  for (size_t index = 1; index < thread_count; ++index) threads_.emplace_back([this] { run_thread(); });
}

ParallelLoop::~ParallelLoop() {
  unclaimed_count_ = -1;
  unclaimed_count_.notify_all();
}

void ParallelLoop::run_tasks(size_t task_count, absl::FunctionRef<void(size_t)> run_task) {
  run_task_.emplace(run_task);
  unfinished_count_ = static_cast<int>(task_count);
  unclaimed_count_ = static_cast<int>(task_count);
  unclaimed_count_.notify_all();
  run_unclaimed_tasks();
  for (int count = unfinished_count_; count > 0; count = unfinished_count_) unfinished_count_.wait(count);
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void ParallelLoop::run_thread() {
  while (unclaimed_count_ >= 0) {
    run_unclaimed_tasks();
    unclaimed_count_.wait(0);
  }
}

void ParallelLoop::run_unclaimed_tasks() {
  for (int count = unclaimed_count_; count > 0;) {
    if (!unclaimed_count_.compare_exchange_weak(count, count - 1)) continue;
    try {
      (*run_task_)(static_cast<size_t>(count - 1));
    } catch (...) {
      const std::scoped_lock lock(exception_mutex_);
      exception_ = std::current_exception();
    }
    if (--unfinished_count_ == 0) unfinished_count_.notify_all();
    count = unclaimed_count_;
  }
}

}  // namespace stackbond::lab
