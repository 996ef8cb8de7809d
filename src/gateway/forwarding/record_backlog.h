#pragma once

#include <memory_resource>

#include "gateway/forwarding/round_robin.h"
#include "wire/trunk.h"

namespace stackbond {

struct FencedBundle;
class BacklogRotation;

// The owner's records for one bundle that wait for a write to the core. Its destruction removes it from its rotation.
class RecordBacklog : public ScheduledQueue {
 public:
  RecordBacklog(FencedBundle& bundle, BacklogRotation& rotation);
  RecordBacklog(const RecordBacklog&) = delete;
  RecordBacklog& operator=(const RecordBacklog&) = delete;
  ~RecordBacklog();

  template <typename Record>
  void add_record(const Record& record) {
    trunk::OwnerRecords::encode_record(record, append_message(get_record_size(record)));
  }

  // These two require !empty(). A message has one record.
  [[nodiscard]] ByteView get_first_message() const { return first_->get_message(); }
  void remove_first_message();

  [[nodiscard]] FencedBundle& get_bundle() const { return bundle_; }
  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] size_t get_record_count() const { return record_count_; }
  [[nodiscard]] bool empty() const { return first_ == nullptr; }

 private:
  // The message follows it.
  struct Node {
    Node* next = nullptr;
    size_t size = 0;

    MutableByteView get_message() { return {reinterpret_cast<uint8_t*>(this + 1), size}; }
  };

  MutableByteView append_message(size_t size);

  FencedBundle& bundle_;
  BacklogRotation& rotation_;
  Node* first_ = nullptr;
  Node* last_ = nullptr;
  size_t size_ = 0;
  size_t record_count_ = 0;
};

// Gives the backlogs of a thread turns. A call cannot pass the earlier packets of its bundle, so the bundles with a
// call get most turns (journal/calls_under_overload.md).
class BacklogRotation {
 public:
  // Of this many turns, one is for the bundles without a call.
  static constexpr size_t cycle_turn_count = 16;

  // Makes `backlog` the last of its kind.
  void schedule_backlog(RecordBacklog& backlog, bool has_call) {
    backlog.unlink();
    (has_call ? call_backlogs_ : other_backlogs_).push_back(backlog);
  }
  // Returns the backlog whose turn it is, which the caller schedules again or destroys. Requires that there is one.
  RecordBacklog& start_turn();
  // Gives the memory of a long backlog back once it has ended.
  void trim_memory();

  // Returns the size that one backlog may have.
  [[nodiscard]] size_t get_max_size() const;
  [[nodiscard]] size_t get_backlog_count() const { return backlog_count_; }
  [[nodiscard]] size_t get_record_count() const { return record_count_; }
  [[nodiscard]] bool has_call_backlog() const { return !call_backlogs_.empty(); }
  [[nodiscard]] std::vector<const FencedBundle*> list_bundles() const;

 private:
  friend class RecordBacklog;

  std::pmr::unsynchronized_pool_resource memory_;
  QueueList<RecordBacklog> call_backlogs_;
  QueueList<RecordBacklog> other_backlogs_;
  size_t turn_count_ = 0;
  // Of all backlogs.
  size_t backlog_count_ = 0;
  size_t record_count_ = 0;
  size_t size_ = 0;
  // Since `memory_` was last released.
  size_t peak_size_ = 0;
};

}  // namespace stackbond
