#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

namespace stackbond {

// Applies values on a thread of its own, so that the caller never waits for a system call that can block. A value
// replaces the previous one if that still waits.
template <typename Value>
class UpdateThread {
 public:
  explicit UpdateThread(std::function<void(const Value&)> apply_value)
      : apply_value_(std::move(apply_value)), thread_([this](const std::stop_token& token) { run(token); }) {}

  // Rethrows the exception with which `apply_value` has ended the thread, if any.
  void post_value(Value value) {
    const std::scoped_lock lock(mutex_);
    if (error_) std::rethrow_exception(error_);
    value_ = std::move(value);
    condition_.notify_one();
  }

 private:
  void run(const std::stop_token& stop_token) {
    try {
      while (const std::optional<Value> value = wait_for_value(stop_token)) apply_value_(*value);
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      error_ = std::current_exception();
    }
  }

  // Returns nothing if the thread must stop and no value waits.
  std::optional<Value> wait_for_value(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, stop_token, [this] { return value_.has_value(); });
    return std::exchange(value_, std::nullopt);
  }

  std::function<void(const Value&)> apply_value_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::optional<Value> value_;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace stackbond
