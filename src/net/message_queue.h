#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <memory>

#include "net/event_loop.h"

namespace stackbond {

// Carries messages from one thread to another, in order, without blocking or loss. What does not fit in the ring waits
// in a list that only the producer touches.
template <typename Message>
class MessageQueue {
 public:
  explicit MessageQueue(size_t ring_capacity) : ring_(ring_capacity) {}
  MessageQueue(const MessageQueue&) = delete;
  MessageQueue& operator=(const MessageQueue&) = delete;
  ~MessageQueue() { ring_.consume_all(std::default_delete<Message>()); }

  // Producer only. The message is published by flush().
  void push(Message message) {
    unpublished_.push_back(std::make_unique<Message>(std::move(message)));
    backlog_size_.fetch_add(1, std::memory_order_relaxed);
  }

  // Producer only. Publishes messages and wakes the consumer once. Returns the deadline for the next call.
  TimePoint flush(TimePoint now) {
    constexpr Duration retry_delay = 1ms;
    if (unpublished_.empty()) return no_deadline;
    while (!unpublished_.empty() && ring_.write_available() > 0) {
      ring_.push(unpublished_.front().release());
      unpublished_.pop_front();
    }
    notifier_.notify();
    return unpublished_.empty() ? no_deadline : now + retry_delay;
  }

  // Producer only. Returns the number of pushed messages that the consumer has not handled.
  [[nodiscard]] size_t get_backlog_size() const { return backlog_size_.load(std::memory_order_relaxed); }

  // Readable while the ring has messages.
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  // Consumer only. Calls `handle_message(Message)` for at most `max_count` messages. Returns true if it stopped at
  // `max_count`.
  template <typename Handler>
  bool consume_messages(size_t max_count, Handler handle_message) {
    notifier_.reset();
    size_t count = 0;
    for (Message* pointer = nullptr; count < max_count && ring_.pop(pointer); ++count) {
      const std::unique_ptr<Message> message(pointer);
      handle_message(std::move(*message));
    }
    backlog_size_.fetch_sub(count, std::memory_order_relaxed);
    if (count == max_count) notifier_.notify();
    return count == max_count;
  }

 private:
  // The ring copies its elements, so it holds owning pointers.
  boost::lockfree::spsc_queue<Message*> ring_;
  std::deque<std::unique_ptr<Message>> unpublished_;
  std::atomic<size_t> backlog_size_ = 0;
  Notifier notifier_;
};

}  // namespace stackbond
