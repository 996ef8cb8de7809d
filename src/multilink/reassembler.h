#pragma once

#include "multilink/packet_pool.h"
#include "multilink/packet_window.h"
#include "multilink/ring_buffer.h"
#include "wire/frames.h"
#include "wire/reasons.h"

namespace stackbond {

// Together the two functions report every sequence number once, in order.
class ReassemblerListener {
 public:
  virtual ~ReassemblerListener() = default;
  virtual void deliver_packet(SequenceNumber sequence, ByteView packet) = 0;
  virtual void skip_packets(SequenceRange range, LossReason reason) = 0;
};

// Rebuilds packets from fragments and bindings, and delivers them in sequence order.
class Reassembler {
 public:
  Reassembler(PacketPool& pool, Duration gap_timeout, ReassemblerListener& listener)
      : packet_account_(pool), payload_account_(pool), gap_timeout_(gap_timeout), listener_(listener) {}

  // Delivers the complete packets, skips the gaps between them with `reason`, and continues at `next_sequence`.
  void restart(SequenceNumber next_sequence, LossReason reason);

  // Until resume_delivery(), packets are only stored, and no gap is skipped.
  void suspend_delivery() { is_suspended_ = true; }
  // Discards the packets below `next_sequence`, and does not report them.
  void resume_delivery(SequenceNumber next_sequence);

  // These two return false if the frame could not be stored, so that the sender must repeat it.
  [[nodiscard]] bool add_fragment(const FragmentFrame& frame, TimePoint now);
  [[nodiscard]] bool add_binding(const BindingFrame& frame, TimePoint now);
  void discard_payloads_below(TruncatedNumber payload_floor);

  // A floor blocks like a packet: the gaps below it are skipped after the gap timeout at the latest.
  void add_floor(SequenceNumber floor, TimePoint now);
  // Every live channel has passed the sequence numbers below `minimum`, the M of RFC 1990.
  void skip_passed_gaps(SequenceNumber minimum) {
    if (!is_suspended_) advance_to(minimum, LossReason::passed);
  }
  void skip_expired_gaps(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] Duration get_gap_timeout() const { return gap_timeout_; }
  // Applies to later gaps.
  void set_gap_timeout(Duration timeout) { gap_timeout_ = timeout; }
  void trim();
  // Starts to load the slot (`level` 0) or the header (1) of the next packet.
  void prefetch_next_packet(int level) const;
  // Returns whether the peer occupies more than its guaranteed memory.
  [[nodiscard]] bool exceeds_guarantee() const {
    return packet_account_.exceeds_guarantee() || payload_account_.exceeds_guarantee();
  }
  // Returns whether a packet or a payload that was stored or awaited at the previous call still is.
  bool check_stored_data();

  [[nodiscard]] SequenceNumber get_next_sequence() const { return packets_.get_begin(); }
  // Returns the number after the last packet of which anything has arrived.
  [[nodiscard]] SequenceNumber get_end_sequence() const { return packets_.get_end(); }
  // Returns how many bytes of numbered packets, and how many of payloads, the sender may have outstanding.
  [[nodiscard]] size_t get_window() const {
    return std::min(packet_account_.get_limit(), payload_account_.get_limit());
  }

 private:
  // The gaps below `sequence` expire at `deadline`.
  struct Blocked {
    SequenceNumber sequence = 0;
    TimePoint deadline;
  };

  void handle_complete_packet(SequenceNumber sequence, TimePoint now);
  void deliver_complete_packets();
  void advance_to(SequenceNumber sequence, LossReason reason);

  // Payloads have their own account, so that they cannot take the memory that reordering needs.
  PoolAccount packet_account_;
  PoolAccount payload_account_;
  Duration gap_timeout_;
  ReassemblerListener& listener_;
  bool is_suspended_ = false;
  PacketWindow packets_;
  PacketWindow payloads_;
  // Ascending in both fields.
  RingBuffer<Blocked> blocked_;
};

}  // namespace stackbond
