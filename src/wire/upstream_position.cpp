#include "wire/upstream_position.h"

namespace stackbond {
namespace {

// Beyond this count the two oldest ranges merge. The agent then sees some delivered packets as undelivered, which is
// safe; the counters stay exact.
constexpr size_t max_retained_range_count = 64;

}  // namespace

void UpstreamPosition::start_session(SessionId session_id) {
  session_id_ = session_id;
  position_ = 0;
  has_position_ = true;
  unanswered_ = {};
  undelivered_ranges_.clear();
}

void UpstreamPosition::start_recovery() {
  if (session_id_ == SessionId{}) return;
  has_position_ = false;
  is_recovering_ = true;
}

void UpstreamPosition::start_recovered_session(SessionId session_id) {
  start_session(session_id);
  start_recovery();
}

void UpstreamPosition::start_term(SessionId session_id, const std::optional<UpstreamPosition>& owner_copy) {
  if (is_recovering_ && owner_copy) {
    *this = *owner_copy;
  } else if (session_id != session_id_) {
    start_session(session_id);
  }
  is_recovering_ = false;
}

void UpstreamPosition::record_undelivered(SequenceRange range) {
  std::vector<SequenceRange>& ranges = undelivered_ranges_;
  if (!std::exchange(has_position_, true)) ranges.clear();
  position_ = range.end;
  unanswered_ = {};
  if (range.size() == 0) return;
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
    return;
  }
  ranges.push_back(range);
  if (ranges.size() > max_retained_range_count) {
    ranges[1].begin = ranges[0].begin;
    ranges.erase(ranges.begin());
  }
}

void UpstreamPosition::record_unanswered(SequenceNumber end) {
  const SequenceNumber begin = unanswered_.end == position_ ? unanswered_.begin : position_;
  record_undelivered({position_, end});
  unanswered_ = {begin, end};
}

void UpstreamPosition::rewind_position(SequenceNumber bound) {
  std::vector<SequenceRange>& ranges = undelivered_ranges_;
  if (!has_position_ || bound >= position_ || unanswered_.end != position_ || bound < unanswered_.begin) return;
  if (ranges.empty() || ranges.back().begin > bound || ranges.back().end != position_) return;
  position_ = unanswered_.end = ranges.back().end = bound;
  if (ranges.back().size() == 0) ranges.pop_back();
}

void UpstreamPosition::release_ranges(SequenceNumber end) {
  std::erase_if(undelivered_ranges_, [&](SequenceRange range) { return range.end <= end; });
}

}  // namespace stackbond
