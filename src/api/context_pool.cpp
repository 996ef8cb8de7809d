#include "api/context_pool.h"

#include "api/http_service.h"

namespace stackbond::ctl {

ContextPool::Lease ContextPool::acquire_context(const std::string& actor) {
  std::unique_lock lock(mutex_);
  if (!release_.wait_for(lock, wait_timeout_, [this] { return free_count_ > 0; }))
    throw ApiError(429, "too many requests of this sort are in progress");
  if (idle_contexts_.empty()) idle_contexts_.push_back(create_context_());
  Lease lease(idle_contexts_.back().release(), [this](Context* context) {
    const std::lock_guard release_lock(mutex_);
    idle_contexts_.emplace_back(context);
    ++free_count_;
    release_.notify_one();
  });
  idle_contexts_.pop_back();
  --free_count_;
  lock.unlock();
  lease->ledger.create_stamp = [actor] { return ChangeStamp{read_wall_clock(), actor}; };
  return lease;
}

}  // namespace stackbond::ctl
