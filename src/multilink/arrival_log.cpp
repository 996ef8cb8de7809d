#include "multilink/arrival_log.h"

namespace stackbond {
namespace {

// Receipts can be lost, so this many of them describe each datagram with data.
constexpr uint8_t receipt_repeat_count = 3;
// How long a missing range or an arrival of data is repeated at most.
constexpr Duration repeat_time = 1s;
constexpr Duration max_reorder_delay = 200ms;
constexpr Duration reorder_memory = 10s;
constexpr uint64_t loss_sample_count = 16;

}  // namespace

ArrivalLog::RecentLoss ArrivalLog::count_recent_losses() const {
  const uint64_t end = replay_window_.get_end();
  RecentLoss loss;
  for (uint64_t number = end - std::min(end, loss_sample_count); number < end; ++number) {
    if (!is_new(number)) continue;
    ++loss.missing_count;
    if (!is_new(number + 1)) ++loss.range_count;
  }
  return loss;
}

bool ArrivalLog::add_datagram(uint64_t number, bool is_stored, bool has_data, TimePoint arrival_time, TimePoint now) {
  const uint64_t expected = replay_window_.get_end();
  replay_window_.insert(number);
  remaining_receipt_count_ = std::max<uint8_t>(remaining_receipt_count_, has_data ? receipt_repeat_count : 1);
  if (has_data) last_data_time_ = now;

  const uint64_t missing_end = is_stored ? number : number + 1;
  if (number >= expected) newest_arrival_time_ = arrival_time;
  if (number < expected && is_stored) fill_gap(number, now);
  if (missing_end > expected) {
    if (!gaps_.empty() && gaps_.back().end == expected) {
      gaps_.back().end = missing_end;
    } else {
      gaps_.push_back({expected, missing_end, now});
    }
  }
  if (gaps_.size() > max_missing_range_count) forget_oldest_gap();
  return missing_end > expected;
}

bool ArrivalLog::needs_receipt(bool is_answer, TimePoint now) const {
  return remaining_receipt_count_ > 0 || (is_answer && now - last_data_time_ < repeat_time);
}

void ArrivalLog::fill_receipt(ChannelReceipt& receipt, TimePoint now) {
  const uint64_t end = replay_window_.get_end();
  span_begin_ = std::max(span_begin_, end - std::min<uint64_t>(end, max_receipt_span));
  while (!gaps_.empty() && (gaps_.front().begin < span_begin_ || now - gaps_.front().time > repeat_time)) {
    forget_oldest_gap();
  }
  if (now - last_reorder_time_ > reorder_memory) reorder_delay_ = {};
  if (remaining_receipt_count_ > 0) --remaining_receipt_count_;

  receipt.largest = truncate_number(end - 1);
  receipt.age = std::max(now - newest_arrival_time_, Duration::zero());
  receipt.span = static_cast<uint32_t>(end - span_begin_);
  receipt.reorder_delay = reorder_delay_;
  for (size_t index = gaps_.size(); index-- > 0;) {
    const Gap& gap = gaps_[index];
    receipt.missing.push_back({static_cast<uint32_t>(end - gap.end), static_cast<uint32_t>(gap.end - gap.begin)});
  }
}

void ArrivalLog::add_floor(SequenceNumber floor, TimePoint now) {
  if (floor <= floor_) return;
  get_passed_sequence(now);
  floor_ = floor;
  pass_time_ = gaps_.empty() ? now : gaps_.back().time + reorder_delay_;
}

SequenceNumber ArrivalLog::get_passed_sequence(TimePoint now) {
  if (get_pass_time() <= now) passed_sequence_ = floor_;
  return passed_sequence_;
}

void ArrivalLog::fill_gap(uint64_t number, TimePoint now) {
  const auto gap = std::ranges::find_if(gaps_, [&](const Gap& candidate) { return number < candidate.end; });
  if (gap == gaps_.end() || number < gap->begin) return;
  reorder_delay_ = std::clamp((now - gap->time) * 5 / 4 + 1ms, reorder_delay_, max_reorder_delay);
  last_reorder_time_ = now;
  if (gap->end - gap->begin == 1) {
    gaps_.erase(gap);
  } else if (number == gap->begin) {
    ++gap->begin;
  } else if (number + 1 == gap->end) {
    --gap->end;
  } else {
    const Gap lower{gap->begin, number, gap->time};
    gap->begin = number + 1;
    gaps_.insert(gap, lower);
  }
}

void ArrivalLog::forget_oldest_gap() {
  span_begin_ = std::max(span_begin_, gaps_.front().end);
  gaps_.erase(gaps_.begin());
}

}  // namespace stackbond
