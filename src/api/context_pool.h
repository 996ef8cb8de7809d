#pragma once

#include <condition_variable>
#include <mutex>

#include "operations/context.h"

namespace stackbond::ctl {

// Lends connections to the group to the threads that handle requests. Thread-safe.
class ContextPool {
 public:
  using Lease = std::unique_ptr<Context, std::function<void(Context*)>>;

  // A request waits up to `wait_timeout` for one of `max_count` contexts.
  ContextPool(std::function<std::unique_ptr<Context>()> create_context, int max_count, Duration wait_timeout)
      : create_context_(std::move(create_context)), free_count_(max_count), wait_timeout_(wait_timeout) {}

  // The audit log names `actor` for its changes. Throws ApiError if none becomes free.
  Lease acquire_context(const std::string& actor);

 private:
  std::function<std::unique_ptr<Context>()> create_context_;
  int free_count_;
  Duration wait_timeout_;
  std::mutex mutex_;
  std::condition_variable release_;
  std::vector<std::unique_ptr<Context>> idle_contexts_;
};

}  // namespace stackbond::ctl
