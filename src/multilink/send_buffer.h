#pragma once

#include <optional>

#include "multilink/packet_pool.h"
#include "multilink/repair_budget.h"
#include "multilink/ring_buffer.h"

namespace stackbond {

// The frames of a datagram that have one kind, one attempt and consecutive numbers. Most datagrams have one piece.
struct Piece {
  enum class Kind : uint8_t { fragment, payload, binding };
  static constexpr uint16_t max_count = 4096;

  // The low bits of the first payload identifier for Kind::payload, and otherwise of the first sequence number.
  uint32_t number = 0;
  // The sizes of the first and the last fragment. Those between them are whole packets.
  uint16_t first_size = 0;
  uint16_t last_size = 0;
  uint16_t attempt = 0;
  uint16_t count : 14 = 1;
  Kind kind : 2 = Kind::fragment;

  // Returns the size of the fragment with `index`, whose packet has `packet_size` bytes.
  [[nodiscard]] uint16_t get_size(size_t index, uint16_t packet_size) const {
    return index == 0 ? first_size : index + 1 == count ? last_size : packet_size;
  }
};

// One attempt to send a packet. It may span several datagrams.
struct Transmission {
  uint64_t number = 0;
  uint16_t offset = 0;
  uint16_t attempt = 0;
  Piece::Kind kind = Piece::Kind::fragment;
};

// `loss` means that a receipt has reported a datagram as missing. A timeout may be due to the peer alone.
enum class RepairCause { loss, timeout };

// What a sender knows about the peer's copy of a preloaded packet.
enum class PayloadStatus { in_flight, confirmed, lost };

// The packets that were preloaded on a slow channel, by payload identifier. It does not own them.
class PayloadTable {
 public:
  [[nodiscard]] bool is_full(size_t window) const { return bytes_ >= window || entries_.size() >= max_window_packets; }
  // Assigns packet.payload_id.
  Transmission add_packet(PacketDescriptor& packet);
  // Returns nothing if the payload was removed or sent again.
  [[nodiscard]] ByteView find_packet(const Transmission& transmission);
  void confirm_piece(const Piece& piece);
  // The payload is lost or overdue. It may still be confirmed.
  void mark_lost(const Piece& piece);
  // Undoes mark_lost(piece).
  void cancel_loss(const Piece& piece);
  [[nodiscard]] size_t get_lost_bytes() const { return lost_bytes_; }
  // Starts to send the most recently lost payload again. Requires get_lost_bytes() > 0.
  Transmission restart_lost_payload();
  [[nodiscard]] PayloadStatus get_status(const PacketDescriptor& packet);
  // Requires that `packet` is in the table.
  [[nodiscard]] uint64_t get_payload_id(const PacketDescriptor& packet) const {
    static_assert(max_window_packets <= 1 << 16);
    return floor_ + static_cast<uint16_t>(packet.payload_id - floor_);
  }
  // Does nothing if `packet` is not in the table.
  void remove_packet(const PacketDescriptor& packet);
  // Removes every payload and restarts the identifiers at 0.
  void clear() { *this = PayloadTable(); }
  void trim() {
    entries_.trim();
    lost_ids_.trim();
  }

  // Returns the lowest identifier that may still be bound.
  [[nodiscard]] uint64_t get_floor() const { return floor_; }

 private:
  struct Entry {
    // Null once the payload is removed.
    const uint8_t* data = nullptr;
    uint16_t size = 0;
    uint16_t confirmed_size = 0;
    uint16_t attempt = 0;
    bool is_lost = false;
    // The pieces of this attempt that are lost or overdue.
    uint8_t lost_piece_count = 0;
  };

  // These two return null if the payload was removed. The first uses only the low 32 bits.
  Entry* find_entry(uint64_t payload_id);
  Entry* find_entry(const PacketDescriptor& packet);
  void set_lost(Entry& entry, bool is_lost);

  RingBuffer<Entry> entries_;
  // Includes every lost payload, in the order of loss.
  RingBuffer<uint64_t> lost_ids_;
  uint64_t floor_ = 0;
  size_t bytes_ = 0;
  size_t lost_bytes_ = 0;
};

// The packets that have a sequence number and that the sender may still need.
class SendBuffer {
 public:
  // If `retains_packets` is set, only release_below() frees a packet. Otherwise its arrival at the peer does.
  // The packets belong to `account`.
  SendBuffer(PoolAccount& account, PayloadTable& payloads, bool retains_packets)
      : account_(account), payloads_(payloads), retains_packets_(retains_packets) {}
  SendBuffer(const SendBuffer&) = delete;
  SendBuffer& operator=(const SendBuffer&) = delete;
  ~SendBuffer() { release_below(get_range().end); }

  // Numbers `packet` and starts to send it.
  Transmission add_sent_packet(const QueuedPacket& packet, TimePoint now);
  // Numbers `packet` and leaves it pending.
  void add_pending_packet(const QueuedPacket& packet);
  // Starts to send the lowest unsent packet that follows `lead_bytes` of unsent ones. Requires has_pending_behind().
  Transmission start_pending_behind(size_t lead_bytes, TimePoint now) {
    return start_transmission(find_unsent_behind(lead_bytes), now);
  }
  // Starts to send the lowest pending packet. Abandons those that were lost repeatedly and first sent before
  // `abandon_before`. A first loss on a slow channel can take that long to show. Also abandons those that `budget`,
  // unless null, has no credit for.
  std::optional<Transmission> start_lowest_pending(TimePoint abandon_before, TimePoint now,
                                                   RepairBudget* budget = nullptr);
  // Starts the lowest unsent packet that follows `lead_bytes` of unsent ones as a payload. It stays pending: with its
  // sequence number it would start the peer's gap timeout for packets that have not left yet. Requires
  // has_pending_behind(). A repair is left to the fast channels, because its deadline is running.
  Transmission preload_pending_behind(size_t lead_bytes);
  [[nodiscard]] bool has_pending_behind(size_t lead_bytes) const {
    return unsent_bytes_ > lead_bytes + max_packet_size;
  }
  // Requires that `sequence` is pending.
  Transmission start_transmission(SequenceNumber sequence, TimePoint now);
  // Returns nothing if `transmission` is no longer needed.
  [[nodiscard]] ByteView find_packet(const Transmission& transmission);
  // Requires a transmission of `sequence` with Piece::Kind::binding that is still needed.
  [[nodiscard]] uint64_t get_payload_id(SequenceNumber sequence) const {
    return payloads_.get_payload_id(entries_[sequence - begin_]);
  }

  void confirm_piece(const Piece& piece);
  // Makes the packets of `piece` pending, unless they have arrived or were sent again.
  void repair_piece(const Piece& piece, RepairCause cause);
  // Undoes repair_piece() for a piece that was only overdue. A packet stays pending while another piece needs a repair.
  void cancel_repair(const Piece& piece);
  // The peer has delivered or skipped every packet below `sequence`.
  void advance_peer(SequenceNumber sequence);
  // Requires sequence <= get_range().end. Returns the bytes of the packets that it has freed.
  size_t release_below(SequenceNumber sequence);
  // Makes every retained packet pending, for a new term.
  void restart();
  void trim() { entries_.trim(); }
  void prefetch_entries(size_t settled_count, size_t added_count) const;
  void prefetch_pending_count() const { prefetch_line(&pending_count_); }

  // Returns the sequence numbers that were assigned and not released.
  [[nodiscard]] SequenceRange get_range() const { return {begin_, begin_ + entries_.size()}; }
  [[nodiscard]] SequenceNumber get_peer_sequence() const { return peer_sequence_; }
  // Returns the lowest sequence number that may still be sent, if the peer waits for an abandoned one below it.
  [[nodiscard]] std::optional<SequenceNumber> get_floor() const;
  [[nodiscard]] bool has_pending() const { return pending_count_ > 0; }
  [[nodiscard]] size_t get_pending_bytes() const { return pending_bytes_; }
  [[nodiscard]] size_t get_unsent_bytes() const { return unsent_bytes_; }
  // Returns whether one more packet could exceed `window` bytes of the peer's memory.
  [[nodiscard]] bool is_full(size_t window) const {
    return (outstanding_bytes_ > 0 && outstanding_bytes_ >= window) || entries_.size() >= max_window_packets;
  }

 private:
  enum class Status : uint8_t { in_flight, pending, received, abandoned };

  // An overflowing socket loses a packet several times in a row, so only this many losses point at the packet itself.
  static constexpr uint8_t abandonment_loss_count = 5;

  // Unless packets are retained, `data` is valid only until the entry is settled.
  struct Entry : PacketDescriptor {
    uint16_t confirmed_size = 0;
    // In the current term. The backlog that a new term resends can take longer than the repair deadline to leave.
    TimePoint first_send_time;
    uint16_t attempt = 0;
    Status status = Status::in_flight;
    // The attempts that ended with RepairCause::loss, up to abandonment_loss_count.
    uint8_t loss_count = 0;
    // The pieces of this attempt that are lost or overdue.
    uint8_t lost_piece_count = 0;
    // The packet is in the payload table. From its first attempt on, the peer has the payload and needs only a binding.
    bool has_payload = false;

    [[nodiscard]] bool is_settled() const { return status >= Status::received; }
    // Its parts of pending_bytes_ and unsent_bytes_ while it is pending.
    [[nodiscard]] size_t get_direct_size() const { return has_payload ? 0 : size; }
    [[nodiscard]] size_t get_unsent_size() const { return attempt == 0 ? get_direct_size() : 0; }
  };

  SequenceNumber find_unsent_behind(size_t lead_bytes);
  Entry& append_entry(const QueuedPacket& packet);
  // Returns null if `sequence` is released or settled.
  Entry* find_unsettled(SequenceNumber sequence);
  // The same for the packet with `index` in `piece`. Also returns null if `piece` is a fragment of an earlier attempt.
  Entry* find_unsettled(const Piece& piece, size_t index);
  // Returns the sequence number of the first packet of `piece`.
  [[nodiscard]] SequenceNumber get_sequence(const Piece& piece) const {
    return begin_ + static_cast<int32_t>(piece.number - begin_);
  }
  static Transmission start_attempt(SequenceNumber sequence, Entry& entry, TimePoint now);
  void set_pending(SequenceNumber sequence, Entry& entry);
  // `status` is not `pending`. The caller raises the floor after settling entries.
  void set_status(Entry& entry, Status status);
  void raise_floor();

  PoolAccount& account_;
  PayloadTable& payloads_;
  bool retains_packets_;
  RingBuffer<Entry> entries_;
  SequenceNumber begin_ = 0;
  SequenceNumber peer_sequence_ = 0;
  // No lower packet is pending.
  SequenceNumber pending_cursor_ = 0;
  // Every lower packet is settled.
  SequenceNumber floor_ = 0;
  size_t pending_count_ = 0;
  size_t pending_bytes_ = 0;
  // The part of pending_bytes_ that this term has never sent.
  size_t unsent_bytes_ = 0;
  // The pool memory of the packets from peer_sequence_ on.
  size_t outstanding_bytes_ = 0;
  // The latest argument and result of find_unsent_behind(), unless a lower packet has been sent since.
  size_t search_lead_bytes_ = SIZE_MAX;
  SequenceNumber search_cursor_ = 0;
};

}  // namespace stackbond
