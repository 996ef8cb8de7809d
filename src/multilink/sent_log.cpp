#include "multilink/sent_log.h"

namespace stackbond {

void SentLog::add_datagram(const SentDatagram& datagram, std::span<const Piece> pieces) {
  const Record record{datagram, static_cast<uint32_t>(pieces_begin_ + pieces_.size()),
                      static_cast<uint8_t>(pieces.size())};
  if (record.is_timed()) {
    in_flight_bytes_ += datagram.size;
  } else if (first_timed_ == get_next_number()) {
    ++first_timed_;
  }
  if (!record.is_prompt() && first_prompt_ == get_next_number()) ++first_prompt_;
  records_.push_back(record);
  for (const Piece& piece : pieces) pieces_.push_back(piece);
}

const SentDatagram* SentLog::find_datagram(uint64_t number) const {
  if (number - begin_ >= records_.size() || records_[number - begin_].is_resolved) return nullptr;
  return &records_[number - begin_].datagram;
}

TimePoint SentLog::get_deadline(Duration probe_timeout, Duration data_timeout) const {
  TimePoint deadline = no_deadline;
  // A later datagram has an earlier deadline only if its receipt mode is shorter.
  for (const uint64_t number : {first_timed_, first_timed_ + 1, first_prompt_}) {
    if (number >= get_next_number() || !records_[number - begin_].is_timed()) continue;
    const SentDatagram& datagram = records_[number - begin_].datagram;
    deadline = std::min(deadline, datagram.send_time + datagram.burst_time + get_receipt_delay(datagram.receipt_mode) +
                                      (datagram.is_probe ? probe_timeout : data_timeout));
  }
  return deadline;
}

void SentLog::mark_overdue() {
  for (; first_timed_ < get_next_number(); ++first_timed_) {
    Record& record = records_[first_timed_ - begin_];
    if (!record.is_timed()) continue;
    record.is_overdue = true;
    ++overdue_count_;
    repair_record(record, RepairCause::timeout);
  }
  first_prompt_ = first_timed_;
  in_flight_bytes_ = 0;
}

bool SentLog::forget_before(TimePoint time) {
  bool has_mtu_probe = false;
  while (begin_ < first_timed_ && records_.front().datagram.send_time < time) {
    has_mtu_probe = has_mtu_probe || records_.front().datagram.is_mtu_probe;
    resolve_record(records_.front(), false);
    remove_resolved_records();
  }
  return has_mtu_probe;
}

void SentLog::clear() {
  records_.clear();
  pieces_.clear();
  begin_ = first_timed_ = first_prompt_ = in_flight_bytes_ = pieces_begin_ = overdue_count_ = 0;
}

void SentLog::trim() {
  records_.trim();
  pieces_.trim();
}

bool SentLog::includes_distance(const ChannelReceipt& receipt, uint64_t distance) {
  return distance < receipt.span && std::ranges::none_of(receipt.missing, [&](MissingRange range) {
           return distance >= range.distance && distance < range.distance + range.count;
         });
}

void SentLog::resolve_record(Record& record, bool is_delivered) {
  if (record.is_timed()) in_flight_bytes_ -= record.datagram.size;
  if (record.is_overdue) --overdue_count_;
  record.is_resolved = true;
  if (is_delivered) {
    for (uint32_t index = 0; index < record.piece_count; ++index) {
      listener_.confirm_piece(pieces_[record.first_piece - pieces_begin_ + index]);
    }
    if (record.datagram.state_items != 0)
      listener_.confirm_state(record.datagram.state_items, record.datagram.send_time);
  } else if (!record.is_overdue) {
    repair_record(record, RepairCause::loss);
  }
}

void SentLog::repair_record(const Record& record, RepairCause cause) {
  for (uint32_t index = 0; index < record.piece_count; ++index) {
    listener_.repair_piece(pieces_[record.first_piece - pieces_begin_ + index], cause);
  }
  if (record.datagram.state_items != 0) listener_.repair_state(record.datagram.state_items);
}

void SentLog::remove_resolved_records() {
  while (first_timed_ < get_next_number() && !records_[first_timed_ - begin_].is_timed()) ++first_timed_;
  while (first_prompt_ < get_next_number() && !records_[first_prompt_ - begin_].is_prompt()) ++first_prompt_;
  for (; !records_.empty() && records_.front().is_resolved; ++begin_) {
    for (uint8_t count = records_.pop_front().piece_count; count > 0; --count, ++pieces_begin_) pieces_.pop_front();
  }
}

}  // namespace stackbond
