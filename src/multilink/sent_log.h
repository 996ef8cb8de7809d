#pragma once

#include <span>

#include "multilink/send_buffer.h"
#include "wire/frames.h"

namespace stackbond {

// A sender that needs its receipts soon requests ReceiptMode::immediate this often.
inline constexpr Duration immediate_receipt_interval = 10ms;

// The longest time for which a receiver delays the receipt of a datagram, by ReceiptMode.
inline constexpr std::array<Duration, 5> receipt_delays{0ms, 120ms, 60ms, 25ms, 0ms};

constexpr Duration get_receipt_delay(ReceiptMode mode) { return receipt_delays[to_underlying(mode)]; }

struct SentDatagram {
  TimePoint send_time;
  // The time that the channel needs, at the pacing rate, for this datagram and those of its burst before it.
  std::chrono::duration<int32_t, Duration::period> burst_time{};
  uint16_t size = 0;
  // The bits of the StateItem values that it carried.
  uint8_t state_items = 0;
  ReceiptMode receipt_mode : 3 = ReceiptMode::none;
  bool is_probe : 1 = false;
  bool is_mtu_probe : 1 = false;
  // The rate controller was holding back more data.
  bool is_limited : 1 = false;
  // Too little was in flight to make it wait.
  bool is_light : 1 = false;
};

class SentLogListener {
 public:
  virtual ~SentLogListener() = default;
  virtual void confirm_state(uint8_t state_items, TimePoint send_time) = 0;
  virtual void repair_state(uint8_t state_items) = 0;
};

// The datagrams of one channel whose fate is unknown. Their numbers are consecutive.
class SentLog {
 public:
  // `buffer` learns the fate of the pieces. A confirmation may still follow the request for a repair.
  SentLog(SendBuffer& buffer, SentLogListener& listener) : buffer_(buffer), listener_(listener) {}

  [[nodiscard]] uint64_t get_next_number() const { return begin_ + records_.size(); }
  void add_datagram(const SentDatagram& datagram, std::span<const Piece> pieces);
  // Returns null unless the datagram was sent and is unresolved.
  [[nodiscard]] const SentDatagram* find_datagram(uint64_t number) const;

  // Resolves the datagrams that `receipt` describes, and calls handle_result(datagram, is_delivered) for each.
  // `largest` is its expanded number. A missing datagram is lost only if it was sent at or before `lost_before`, or if
  // the peer would reject it as too old. The latter bounds the records that repeated receipts can make this visit.
  template <typename Handler>
  void apply_receipt(const ChannelReceipt& receipt, uint64_t largest, TimePoint lost_before, Handler handle_result) {
    const size_t count = std::min<uint64_t>(records_.size(), largest + 1 - std::min(begin_, largest + 1));
    for (size_t index = 0; index < count; ++index) {
      Record& record = records_[index];
      if (record.is_resolved) continue;
      const uint64_t distance = largest - begin_ - index;
      const uint64_t missing_count = count_missing_datagrams(receipt, distance);
      const bool is_delivered = missing_count == 0;
      if (!is_delivered && record.datagram.send_time > lost_before && distance < datagram_replay_window_size) {
        index += missing_count - 1;
        continue;
      }
      resolve_record(record, is_delivered);
      handle_result(record.datagram, is_delivered);
    }
    remove_resolved_records();
  }

  // These two are no_deadline while no such datagram is in flight.
  [[nodiscard]] TimePoint get_probe_receipt_time() const { return probe_receipt_time_; }
  [[nodiscard]] TimePoint get_data_receipt_time() const { return data_receipt_time_; }
  // Requests the repair of everything in flight. The records stay, because their receipts may only be late.
  void mark_overdue();
  // Returns the overdue datagrams to flight and cancels their repairs, unless one had left by `missing_before`.
  void cancel_overdue(TimePoint missing_before);
  // Forgets the datagrams sent before `time` for which no timeout runs. Returns whether one was an MTU probe.
  bool forget_before(TimePoint time);
  // Forgets everything and restarts the numbers at 0.
  void clear();
  void trim();
  // Starts to load the oldest records, and the storage of the next ones.
  void prefetch_records(size_t settled_count, size_t added_count) const;

  [[nodiscard]] size_t get_in_flight_bytes() const { return in_flight_bytes_; }
  [[nodiscard]] bool has_overdue() const { return overdue_count_ > 0; }

 private:
  struct Record {
    SentDatagram datagram;
    Piece first_piece;
    // The position of the other pieces. It counts all that pieces_ ever had, modulo 2^24.
    uint32_t piece_position : 24 = 0;
    uint8_t piece_count : 6 = 0;
    bool is_resolved : 1 = false;
    bool is_overdue : 1 = false;

    [[nodiscard]] bool is_timed() const {
      return !is_resolved && !is_overdue && datagram.receipt_mode != ReceiptMode::none;
    }
    [[nodiscard]] bool is_prompt() const { return is_timed() && datagram.receipt_mode >= ReceiptMode::normal; }
  };

  // Returns the length of the missing range from the datagram at `distance` on, or 0 if that datagram has arrived.
  static uint64_t count_missing_datagrams(const ChannelReceipt& receipt, uint64_t distance);
  [[nodiscard]] const Piece& get_piece(const Record& record, size_t index) const;
  void add_receipt_time(const SentDatagram& datagram);
  void resolve_record(Record& record, bool is_delivered);
  void repair_record(const Record& record, RepairCause cause);
  void cancel_repairs(Record& record);
  void remove_resolved_records();

  SendBuffer& buffer_;
  SentLogListener& listener_;
  RingBuffer<Record> records_;
  RingBuffer<Piece> pieces_;
  uint64_t begin_ = 0;
  // The number of the first timed record, or get_next_number().
  uint64_t first_timed_ = 0;
  // The same for the first timed record whose receipt mode is normal or immediate.
  uint64_t first_prompt_ = 0;
  // When the first receipt of a probe, and of another datagram, would arrive on channels without delay.
  TimePoint probe_receipt_time_ = no_deadline;
  TimePoint data_receipt_time_ = no_deadline;
  uint32_t pieces_begin_ = 0;
  uint32_t overdue_count_ = 0;
  size_t in_flight_bytes_ = 0;
};

}  // namespace stackbond
