#pragma once

#include <deque>
#include <functional>

#include "server/worker_messages.h"

namespace stackbond {

// A worker's end of its queue to the control thread. It counts the site requests in that queue apart from the other
// events, so that no backlog of those can make the worker drop a join.
class ControlQueue {
 public:
  // Beyond this many waiting requests the worker drops join requests and confirmations, and beyond half of it stall
  // reports and data for a stale term.
  static constexpr size_t max_request_backlog = 512;

  // `get_backlog_size` returns how many of the posted events the control thread has not handled.
  ControlQueue(std::function<void(WorkerEvent)> post_event, std::function<size_t()> get_backlog_size)
      : post_event_(std::move(post_event)), get_backlog_size_(std::move(get_backlog_size)) {}

  // Drops an event that only informs, or that recurs, while the control thread is behind.
  void post_event(WorkerEvent event) {
    const bool is_droppable = std::holds_alternative<ChannelMoved>(event) ||
                              std::holds_alternative<BundleIdle>(event) ||
                              std::holds_alternative<QuotasReported>(event);
    if (is_droppable && get_backlog_size_() >= max_request_backlog / 2) return;
    if (std::holds_alternative<SiteRequestReceived>(event)) request_indexes_.push_back(posted_count_);
    ++posted_count_;
    post_event_(std::move(event));
  }

  [[nodiscard]] bool has_room_for_join() { return count_requests() < max_request_backlog; }
  [[nodiscard]] bool has_room_for_stale_data() { return count_requests() < max_request_backlog / 2; }

 private:
  size_t count_requests() {
    const uint64_t handled_count = posted_count_ - get_backlog_size_();
    while (!request_indexes_.empty() && request_indexes_.front() < handled_count) request_indexes_.pop_front();
    return request_indexes_.size();
  }

  std::function<void(WorkerEvent)> post_event_;
  std::function<size_t()> get_backlog_size_;
  uint64_t posted_count_ = 0;
  // The positions of the requests among all posted events.
  std::deque<uint64_t> request_indexes_;
};

}  // namespace stackbond
