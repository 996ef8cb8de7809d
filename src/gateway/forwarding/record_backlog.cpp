#include "gateway/forwarding/record_backlog.h"

namespace stackbond {
namespace {

// An agent keeps less than this unconfirmed, so only a site that ignores its window loses packets.
constexpr size_t max_backlog_size = size_t{32} << 20;
// Beyond this total, a backlog may have only an equal share of it.
constexpr size_t shared_backlog_size = size_t{256} << 20;
constexpr size_t max_retained_backlog_size = size_t{16} << 20;

}  // namespace

RecordBacklog::RecordBacklog(FencedBundle& bundle, BacklogRotation& rotation) : bundle_(bundle), rotation_(rotation) {
  ++rotation_.backlog_count_;
}

RecordBacklog::~RecordBacklog() {
  while (!empty()) remove_first_message();
  --rotation_.backlog_count_;
}

MutableByteView RecordBacklog::append_message(size_t size) {
  auto* const entry = new (rotation_.memory_.allocate(sizeof(Node) + size, alignof(Node))) Node{.size = size};
  (empty() ? first_ : last_->next) = entry;
  last_ = entry;
  ++record_count_;
  ++rotation_.record_count_;
  size_ += size;
  rotation_.peak_size_ = std::max(rotation_.peak_size_, rotation_.size_ += size);
  return entry->get_message();
}

void RecordBacklog::remove_first_message() {
  Node* const entry = std::exchange(first_, first_->next);
  --record_count_;
  --rotation_.record_count_;
  size_ -= entry->size;
  rotation_.size_ -= entry->size;
  rotation_.memory_.deallocate(entry, sizeof(Node) + entry->size, alignof(Node));
}

RecordBacklog& BacklogRotation::start_turn() {
  const bool is_call_turn = ++turn_count_ % cycle_turn_count != 0 && has_call_backlog();
  return is_call_turn || other_backlogs_.empty() ? call_backlogs_.front() : other_backlogs_.front();
}

void BacklogRotation::trim_memory() {
  if (backlog_count_ > 0 || peak_size_ <= max_retained_backlog_size) return;
  memory_.release();
  peak_size_ = 0;
}

size_t BacklogRotation::get_max_size() const {
  return std::min(max_backlog_size, shared_backlog_size / (size_ < shared_backlog_size ? 1 : backlog_count_));
}

std::vector<const FencedBundle*> BacklogRotation::list_bundles() const {
  std::vector<const FencedBundle*> bundles;
  for (const QueueList<RecordBacklog>* list : {&call_backlogs_, &other_backlogs_}) {
    for (const RecordBacklog& backlog : *list) bundles.push_back(&backlog.get_bundle());
  }
  return bundles;
}

}  // namespace stackbond
