#include "wire/trunk_account.h"

namespace stackbond {
namespace {

// Beyond this count the two oldest ranges merge. The agent then sees some delivered packets as undelivered, which is
// safe; the counters stay exact.
constexpr size_t max_undelivered_range_count = 64;

}  // namespace

void BundleAccount::start_session(SessionId session_id, bool has_position) {
  BundleAccount next;
  next.session_id_ = session_id;
  if (has_position) next.position_ = 0;
  next.closed_up_ = get_upstream_counts();
  next.closed_down_ = get_downstream_counts();
  next.closed_down_.undelivered[LossReason::unconfirmed] += get_pending_count();
  *this = next;
}

void BundleAccount::start_term() {
  handed_before_term_ = handed_count_;
  dropped_before_term_ += std::exchange(dropped_in_term_, 0);
}

void BundleAccount::restore(const BundleAccount& copy) {
  const Counters<LossReason> undelivered = closed_down_.undelivered;
  *this = copy;
  closed_down_.undelivered += undelivered;
}

void BundleAccount::record_delivered(SequenceNumber end) {
  closed_up_.delivered += end - position_.value_or(end);
  position_ = end;
}

void BundleAccount::record_undelivered(SequenceRange range, LossReason reason) {
  record_delivered(range.begin);
  if (range.size() == 0) return;
  position_ = range.end;
  closed_up_.undelivered[reason] += range.size();
  if (!undelivered_ranges_.empty() && undelivered_ranges_.back().end == range.begin) {
    undelivered_ranges_.back().end = range.end;
    return;
  }
  undelivered_ranges_.push_back(range);
  if (undelivered_ranges_.size() > max_undelivered_range_count) {
    undelivered_ranges_[1].begin = undelivered_ranges_[0].begin;
    undelivered_ranges_.erase(undelivered_ranges_.begin());
  }
}

void BundleAccount::apply_checkpoint(uint64_t queue_dropped_count, const std::optional<SiteReport>& report) {
  dropped_in_term_ = queue_dropped_count;
  if (!report) return;
  report_ = *report;
  std::erase_if(undelivered_ranges_, [&](SequenceRange range) { return range.end <= report_.acknowledged_below; });

  const uint64_t explained_count = dropped_before_term_ + report_.settled_before_term;
  if (explained_count > handed_before_term_) {
    // A predecessor of this gateway handed out the difference.
    handed_count_ += explained_count - handed_before_term_;
    handed_before_term_ = explained_count;
  }
  owner_failure_count_ = handed_before_term_ - explained_count;
}

PacketCounts BundleAccount::get_upstream_counts() const {
  PacketCounts counts = closed_up_;
  counts.queue_dropped += report_.queue_dropped_count;
  return counts;
}

PacketCounts BundleAccount::get_downstream_counts() const {
  PacketCounts counts = closed_down_;
  counts.delivered += report_.delivered_count;
  counts.queue_dropped += dropped_before_term_ + dropped_in_term_;
  counts.undelivered[LossReason::passed] += report_.passed_count;
  counts.undelivered[LossReason::gap_timeout] += report_.gap_timeout_count;
  counts.undelivered[LossReason::owner_failure] += owner_failure_count_;
  return counts;
}

uint64_t BundleAccount::get_pending_count() const {
  const uint64_t settled_count = report_.delivered_count + report_.passed_count + report_.gap_timeout_count +
                                 dropped_before_term_ + dropped_in_term_ + owner_failure_count_;
  return handed_count_ - std::min(handed_count_, settled_count);
}

}  // namespace stackbond
