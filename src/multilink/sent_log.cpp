#include "multilink/sent_log.h"

namespace stackbond {

void SentLog::add_datagram(const SentDatagram& datagram, std::span<const Piece> pieces) {
  const uint64_t number = get_next_number();
  Record& record = records_.append_element();
  record = {datagram, pieces.empty() ? Piece() : pieces.front(), static_cast<uint32_t>(pieces_begin_ + pieces_.size()),
            static_cast<uint8_t>(pieces.size())};
  if (!record.is_prompt() && first_prompt_ == number) ++first_prompt_;
  if (record.is_timed()) {
    in_flight_bytes_ += datagram.size;
    if (number <= first_timed_ + 1 || number == first_prompt_) add_receipt_time(datagram);
  } else if (first_timed_ == number) {
    ++first_timed_;
  }
  for (size_t index = 1; index < pieces.size(); ++index) pieces_.push_back(pieces[index]);
}

const SentDatagram* SentLog::find_datagram(uint64_t number) const {
  if (number - begin_ >= records_.size() || records_[number - begin_].is_resolved) return nullptr;
  return &records_[number - begin_].datagram;
}

void SentLog::add_receipt_time(const SentDatagram& datagram) {
  TimePoint& time = datagram.is_probe ? probe_receipt_time_ : data_receipt_time_;
  time = std::min(time, datagram.send_time + datagram.burst_time + get_receipt_delay(datagram.receipt_mode));
}

const Piece& SentLog::get_piece(const Record& record, size_t index) const {
  return index == 0 ? record.first_piece : pieces_[((record.piece_position - pieces_begin_) & 0xffffff) + index - 1];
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
  probe_receipt_time_ = data_receipt_time_ = no_deadline;
  in_flight_bytes_ = 0;
}

void SentLog::cancel_overdue(TimePoint missing_before) {
  const size_t count = first_timed_ - begin_;
  const auto is_overdue = [&](size_t index) { return records_[index].is_overdue && !records_[index].is_resolved; };
  for (size_t index = 0; index < count; ++index) {
    const SentDatagram& datagram = records_[index].datagram;
    if (is_overdue(index) && datagram.send_time + datagram.burst_time <= missing_before) return;
  }
  for (size_t index = 0; index < count; ++index) {
    if (!is_overdue(index)) continue;
    cancel_repairs(records_[index]);
    --overdue_count_;
    in_flight_bytes_ += records_[index].datagram.size;
  }
  first_timed_ = first_prompt_ = begin_;
  remove_resolved_records();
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
  probe_receipt_time_ = data_receipt_time_ = no_deadline;
}

void SentLog::trim() {
  records_.trim();
  pieces_.trim();
}

uint64_t SentLog::count_missing_datagrams(const ChannelReceipt& receipt, uint64_t distance) {
  if (distance >= receipt.span) return distance - receipt.span + 1;
  for (const MissingRange& range : receipt.missing) {
    if (distance >= range.distance && distance < range.distance + range.count) return distance - range.distance + 1;
  }
  return 0;
}

void SentLog::resolve_record(Record& record, bool is_delivered) {
  if (record.is_timed()) in_flight_bytes_ -= record.datagram.size;
  if (record.is_overdue) --overdue_count_;
  record.is_resolved = true;
  if (is_delivered) {
    if (record.is_overdue) cancel_repairs(record);
    for (size_t index = 0; index < record.piece_count; ++index) buffer_.confirm_piece(get_piece(record, index));
    if (record.datagram.state_items != 0)
      listener_.confirm_state(record.datagram.state_items, record.datagram.send_time);
  } else if (!record.is_overdue) {
    repair_record(record, RepairCause::loss);
  }
}

void SentLog::repair_record(const Record& record, RepairCause cause) {
  for (size_t index = 0; index < record.piece_count; ++index) buffer_.repair_piece(get_piece(record, index), cause);
  if (record.datagram.state_items != 0) listener_.repair_state(record.datagram.state_items);
}

void SentLog::cancel_repairs(Record& record) {
  record.is_overdue = false;
  for (size_t index = 0; index < record.piece_count; ++index) buffer_.cancel_repair(get_piece(record, index));
}

void SentLog::remove_resolved_records() {
  size_t count = 0;
  uint32_t piece_count = 0;
  for (; count < records_.size() && records_[count].is_resolved; ++count)
    piece_count += std::max<uint32_t>(records_[count].piece_count, 1) - 1;
  records_.discard_front(count);
  pieces_.discard_front(piece_count);
  begin_ += count;
  pieces_begin_ += piece_count;

  const uint64_t end = get_next_number();
  first_timed_ = std::max(first_timed_, begin_);
  first_prompt_ = std::max(first_prompt_, begin_);
  while (first_timed_ < end && !records_[first_timed_ - begin_].is_timed()) ++first_timed_;
  while (first_prompt_ < end && !records_[first_prompt_ - begin_].is_prompt()) ++first_prompt_;
  probe_receipt_time_ = data_receipt_time_ = no_deadline;
  // A later datagram has an earlier deadline only if its receipt mode is shorter.
  for (const uint64_t number : {first_timed_, first_timed_ + 1, first_prompt_}) {
    if (number < end && records_[number - begin_].is_timed()) add_receipt_time(records_[number - begin_].datagram);
  }
}

}  // namespace stackbond
