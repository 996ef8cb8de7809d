#pragma once

#include <boost/container/static_vector.hpp>

#include "wire/frames.h"
#include "wire/replay_window.h"

namespace stackbond {

// The receiving direction of one channel in one term: which datagrams have arrived, and which floor they carried.
class ArrivalLog {
 public:
  struct RecentLoss {
    int missing_count = 0;
    int range_count = 0;
  };

  [[nodiscard]] uint64_t expand_datagram_number(uint32_t truncated) const {
    return expand_number(TruncatedNumber{truncated}, replay_window_.get_end());
  }
  [[nodiscard]] bool is_new(uint64_t number) const { return replay_window_.is_new(number); }
  [[nodiscard]] bool is_newest(uint64_t number) const { return number >= replay_window_.get_end(); }
  [[nodiscard]] bool follows_gap(uint64_t number) const { return number > replay_window_.get_end(); }
  // Describes the latest 16 datagram numbers.
  [[nodiscard]] RecentLoss count_recent_losses() const;

  // Records an authentic datagram. One that is not `is_stored` is reported as missing, so that the peer repairs it.
  // Receipts state `arrival_time`, at which it reached the group. Returns whether a new range of datagrams is missing.
  bool add_datagram(uint64_t number, bool is_stored, bool has_data, TimePoint arrival_time, TimePoint now);
  // An answer to a probe repeats more, because the peer may have lost every recent receipt.
  [[nodiscard]] bool needs_receipt(bool is_answer, TimePoint now) const;
  // Describes the latest arrivals in one more receipt.
  void repeat_receipt() { ++remaining_receipt_count_; }
  void fill_receipt(ChannelReceipt& receipt, TimePoint now);
  [[nodiscard]] TimePoint get_last_data_time() const { return last_data_time_; }
  [[nodiscard]] Duration get_reorder_delay() const { return reorder_delay_; }

  void add_floor(SequenceNumber floor, TimePoint now);
  // Returns the highest floor whose preceding datagrams have arrived or are lost.
  SequenceNumber get_passed_sequence(TimePoint now);
  // Returns when get_passed_sequence() rises without a further datagram.
  [[nodiscard]] TimePoint get_pass_time() const { return floor_ > passed_sequence_ ? pass_time_ : no_deadline; }

 private:
  // The datagram numbers [begin, end) have been missing since `time`.
  struct Gap {
    uint64_t begin;
    uint64_t end;
    TimePoint time;
  };

  void fill_gap(uint64_t number, TimePoint now);
  void forget_oldest_gap();

  ReplayWindow<datagram_replay_window_size> replay_window_;
  // In ascending order, with room for one insertion.
  boost::container::static_vector<Gap, max_missing_range_count + 1> gaps_;
  // Receipts say nothing about lower datagram numbers.
  uint64_t span_begin_ = 0;
  TimePoint newest_arrival_time_;
  TimePoint last_data_time_ = distant_past;
  TimePoint last_reorder_time_ = distant_past;
  Duration reorder_delay_{};
  SequenceNumber floor_ = 0;
  SequenceNumber passed_sequence_ = 0;
  TimePoint pass_time_;
  uint8_t remaining_receipt_count_ = 0;
};

}  // namespace stackbond
