#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

namespace stackbond {

// The base of a queue that a RoundRobin serves. Its destruction removes it from its list.
struct ScheduledQueue : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  // The caller subtracts the cost of each packet that it takes.
  int64_t deficit = 0;
};

template <typename Queue>
using QueueList = boost::intrusive::list<Queue, boost::intrusive::constant_time_size<false>>;

// Deficit round robin in which a queue that was empty goes first, as in RFC 8290. `Queue` has empty().
template <typename Queue>
class RoundRobin {
 public:
  // About two full-size packets.
  static constexpr int64_t quantum = 3500;

  void add_queue(Queue& queue) {
    queue.deficit = quantum;
    new_queues_.push_back(queue);
  }

  // Returns the queue whose packet is next, or null. Calls `remove_queue` for each empty one that leaves the rotation.
  template <typename Remover>
  Queue* select_queue(const Remover& remove_queue) {
    while (!empty()) {
      const bool is_new = !new_queues_.empty();
      Queue& queue = is_new ? new_queues_.front() : old_queues_.front();
      if (queue.deficit > 0 && !queue.empty()) return &queue;
      queue.unlink();
      if (queue.empty() && (!is_new || old_queues_.empty())) {
        remove_queue(queue);
        continue;
      }
      // An empty new queue waits one round too, so that no queue is new at every packet.
      if (queue.deficit <= 0) queue.deficit += quantum;
      old_queues_.push_back(queue);
    }
    return nullptr;
  }

  [[nodiscard]] bool empty() const { return new_queues_.empty() && old_queues_.empty(); }

 private:
  QueueList<Queue> new_queues_;
  QueueList<Queue> old_queues_;
};

}  // namespace stackbond
