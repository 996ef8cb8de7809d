#include "ledger/etcd/rpc_loop.h"

#include <algorithm>

namespace stackbond::etcd {

RpcLoop::~RpcLoop() {
  queue_.Shutdown();
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.Next(&tag, &is_ok)) {
    if (tag != &wakeup_) delete static_cast<Tag*>(tag);
  }
}

void RpcLoop::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (tasks_.empty()) wakeup_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &wakeup_);
  tasks_.push_back(std::move(task));
}

void RpcLoop::run_once(TimePoint deadline) {
  const TimePoint now = read_monotonic_clock();
  const Duration timeout = std::clamp(deadline, now, now + 1s) - now;
  const gpr_timespec grpc_deadline =
      gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_micros(timeout.count(), GPR_TIMESPAN));
  void* pointer = nullptr;
  bool is_ok = false;
  if (queue_.AsyncNext(&pointer, &is_ok, grpc_deadline) != grpc::CompletionQueue::GOT_EVENT) return;
  if (pointer == &wakeup_) return run_tasks();
  const std::unique_ptr<Tag> tag(static_cast<Tag*>(pointer));
  if (!tag->call->is_abandoned) tag->handle_completion(is_ok);
}

void* RpcLoop::make_tag(std::shared_ptr<CallState> call, std::function<void(bool)> handle_completion) {
  return new Tag{std::move(call), std::move(handle_completion)};
}

void RpcLoop::run_tasks() {
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
  }
  for (const auto& task : tasks) task();
}

}  // namespace stackbond::etcd
