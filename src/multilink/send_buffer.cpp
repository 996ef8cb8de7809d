#include "multilink/send_buffer.h"

#include "multilink/packet_pool.h"

namespace stackbond {

Transmission PayloadTable::add_packet(PacketDescriptor& packet) {
  const uint64_t payload_id = floor_ + entries_.size();
  packet.payload_id = static_cast<uint16_t>(payload_id);
  entries_.push_back({packet.data, packet.size});
  bytes_ += PacketPool::get_block_size(packet.size);
  return {.number = payload_id, .kind = Piece::Kind::payload};
}

ByteView PayloadTable::find_packet(const Transmission& transmission) {
  const Entry* const entry = find_entry(transmission.number);
  return entry != nullptr && entry->attempt == transmission.attempt ? ByteView(entry->data, entry->size) : ByteView();
}

void PayloadTable::confirm_piece(const Piece& piece) {
  for (uint32_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_entry(piece.number + index);
    if (entry == nullptr || entry->attempt != piece.attempt) continue;
    entry->confirmed_size += piece.get_size(index, entry->size);
    if (entry->confirmed_size == entry->size) set_lost(*entry, false);
  }
}

void PayloadTable::mark_lost(const Piece& piece) {
  for (uint32_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_entry(piece.number + index);
    if (entry == nullptr || entry->attempt != piece.attempt) continue;
    ++entry->lost_piece_count;
    if (entry->is_lost) continue;
    set_lost(*entry, true);
    lost_ids_.push_back(floor_ + static_cast<uint32_t>(piece.number + index - floor_));
  }
}

void PayloadTable::cancel_loss(const Piece& piece) {
  for (uint32_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_entry(piece.number + index);
    if (entry != nullptr && entry->attempt == piece.attempt && --entry->lost_piece_count == 0) set_lost(*entry, false);
  }
}

Transmission PayloadTable::restart_lost_payload() {
  while (true) {
    const uint64_t payload_id = lost_ids_.pop_back();
    Entry* const entry = find_entry(payload_id);
    if (entry == nullptr || !entry->is_lost) continue;
    set_lost(*entry, false);
    entry->confirmed_size = entry->lost_piece_count = 0;
    return {.number = payload_id, .attempt = ++entry->attempt, .kind = Piece::Kind::payload};
  }
}

PayloadStatus PayloadTable::get_status(const PacketDescriptor& packet) {
  const Entry* const entry = find_entry(packet);
  if (entry == nullptr || entry->is_lost) return PayloadStatus::lost;
  return entry->confirmed_size == packet.size ? PayloadStatus::confirmed : PayloadStatus::in_flight;
}

void PayloadTable::remove_packet(const PacketDescriptor& packet) {
  Entry* const entry = find_entry(packet);
  if (entry == nullptr) return;
  set_lost(*entry, false);
  entry->data = nullptr;
  bytes_ -= PacketPool::get_block_size(packet.size);
  for (; !entries_.empty() && entries_.front().data == nullptr; ++floor_) entries_.pop_front();
  while (!lost_ids_.empty() && lost_ids_.front() < floor_) lost_ids_.pop_front();
}

PayloadTable::Entry* PayloadTable::find_entry(uint64_t payload_id) {
  const auto index = static_cast<uint32_t>(payload_id - floor_);
  return index < entries_.size() && entries_[index].data != nullptr ? &entries_[index] : nullptr;
}

PayloadTable::Entry* PayloadTable::find_entry(const PacketDescriptor& packet) {
  Entry* const entry = find_entry(get_payload_id(packet));
  return entry != nullptr && entry->data == packet.data ? entry : nullptr;
}

void PayloadTable::set_lost(Entry& entry, bool is_lost) {
  if (entry.is_lost) lost_bytes_ -= entry.size;
  entry.is_lost = is_lost;
  if (is_lost) lost_bytes_ += entry.size;
}

SendBuffer::Entry& SendBuffer::append_entry(const QueuedPacket& packet) {
  Entry& entry = entries_.append_element();
  entry = {{packet.data, packet.size, packet.chunk_id, packet.payload_id}};
  if (packet.is_preloaded) {
    entry.has_payload = payloads_.get_status(entry) == PayloadStatus::confirmed;
    if (!entry.has_payload) payloads_.remove_packet(entry);
  }
  outstanding_bytes_ += PacketPool::get_block_size(packet.size);
  return entry;
}

Transmission SendBuffer::add_sent_packet(const QueuedPacket& packet, TimePoint now) {
  const SequenceNumber sequence = get_range().end;
  return start_attempt(sequence, append_entry(packet), now);
}

std::optional<Transmission> SendBuffer::start_lowest_pending(TimePoint abandon_before, TimePoint now,
                                                             RepairBudget* budget) {
  search_lead_bytes_ = SIZE_MAX;
  for (pending_cursor_ = std::max(pending_cursor_, begin_); pending_count_ > 0; ++pending_cursor_) {
    Entry& entry = entries_[pending_cursor_ - begin_];
    if (entry.status != Status::pending) continue;
    const bool is_expired = entry.loss_count >= abandonment_loss_count && entry.first_send_time < abandon_before;
    const bool needs_credit = budget != nullptr && entry.attempt >= RepairBudget::max_free_attempt_count;
    if (!is_expired && (!needs_credit || budget->has_credit(now))) {
      if (needs_credit) budget->spend_credit(entry.size);
      return start_transmission(pending_cursor_, now);
    }
    set_status(entry, Status::abandoned);
    raise_floor();
  }
  return std::nullopt;
}

void SendBuffer::add_pending_packet(const QueuedPacket& packet) {
  const SequenceNumber sequence = get_range().end;
  set_pending(sequence, append_entry(packet));
}

SequenceNumber SendBuffer::find_unsent_behind(size_t lead_bytes) {
  const bool is_resumed = std::exchange(search_lead_bytes_, lead_bytes) == lead_bytes;
  size_t preceding_bytes = is_resumed ? lead_bytes : 0;
  for (SequenceNumber sequence = std::max(is_resumed ? search_cursor_ : pending_cursor_, begin_);; ++sequence) {
    const Entry& entry = entries_[sequence - begin_];
    if (entry.status != Status::pending || entry.has_payload || entry.attempt > 0) continue;
    if (preceding_bytes >= lead_bytes) return search_cursor_ = sequence;
    preceding_bytes += entry.size;
  }
}

Transmission SendBuffer::preload_pending_behind(size_t lead_bytes) {
  Entry& entry = entries_[find_unsent_behind(lead_bytes) - begin_];
  entry.has_payload = true;
  pending_bytes_ -= entry.size;
  unsent_bytes_ -= entry.size;
  return payloads_.add_packet(entry);
}

Transmission SendBuffer::start_transmission(SequenceNumber sequence, TimePoint now) {
  Entry& entry = entries_[sequence - begin_];
  set_status(entry, Status::in_flight);
  if (entry.has_payload && entry.attempt == 0 && payloads_.get_status(entry) != PayloadStatus::confirmed) {
    payloads_.remove_packet(entry);
    entry.has_payload = false;
  }
  return start_attempt(sequence, entry, now);
}

Transmission SendBuffer::start_attempt(SequenceNumber sequence, Entry& entry, TimePoint now) {
  entry.confirmed_size = entry.lost_piece_count = 0;
  if (entry.attempt == 0) entry.first_send_time = now;
  return {.number = sequence,
          .attempt = ++entry.attempt,
          .kind = entry.has_payload ? Piece::Kind::binding : Piece::Kind::fragment};
}

ByteView SendBuffer::find_packet(const Transmission& transmission) {
  if (transmission.kind == Piece::Kind::payload) return payloads_.find_packet(transmission);
  const Entry* const entry = find_unsettled(transmission.number);
  return entry != nullptr && entry->attempt == transmission.attempt ? entry->get_bytes() : ByteView();
}

void SendBuffer::confirm_piece(const Piece& piece) {
  if (piece.kind == Piece::Kind::payload) return payloads_.confirm_piece(piece);
  const SequenceNumber sequence = get_sequence(piece);
  // Usually the same receipt has reported the packets as delivered.
  if (sequence + piece.count <= floor_) return;
  for (size_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_unsettled(sequence + index);
    if (entry == nullptr) continue;
    if (piece.kind == Piece::Kind::fragment) {
      if (entry->attempt != piece.attempt) continue;
      entry->confirmed_size += piece.get_size(index, entry->size);
      if (entry->confirmed_size != entry->size) continue;
    }
    set_status(*entry, Status::received);
  }
  raise_floor();
}

void SendBuffer::repair_piece(const Piece& piece, RepairCause cause) {
  if (piece.kind == Piece::Kind::payload) return payloads_.mark_lost(piece);
  for (size_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_unsettled(piece, index);
    if (entry == nullptr) continue;
    ++entry->lost_piece_count;
    if (entry->status == Status::pending) continue;
    if (cause == RepairCause::loss && entry->loss_count < abandonment_loss_count) ++entry->loss_count;
    set_pending(get_sequence(piece) + index, *entry);
  }
}

void SendBuffer::cancel_repair(const Piece& piece) {
  if (piece.kind == Piece::Kind::payload) return payloads_.cancel_loss(piece);
  for (size_t index = 0; index < piece.count; ++index) {
    Entry* const entry = find_unsettled(piece, index);
    if (entry != nullptr && entry->status == Status::pending && --entry->lost_piece_count == 0)
      set_status(*entry, Status::in_flight);
  }
}

void SendBuffer::advance_peer(SequenceNumber sequence) {
  sequence = std::min(sequence, get_range().end);
  if (sequence <= peer_sequence_) return;
  for (size_t index = peer_sequence_ - begin_; index < sequence - begin_; ++index) {
    Entry& entry = entries_[index];
    if (!entry.is_settled()) set_status(entry, Status::received);
    outstanding_bytes_ -= PacketPool::get_block_size(entry.size);
  }
  peer_sequence_ = sequence;
  floor_ = std::max(floor_, sequence);
  raise_floor();
  if (!retains_packets_) entries_.discard_front(sequence - std::exchange(begin_, sequence));
}

size_t SendBuffer::release_below(SequenceNumber sequence) {
  advance_peer(sequence);
  size_t released_bytes = 0;
  for (; begin_ < sequence; ++begin_) {
    released_bytes += entries_[0].size;
    account_.release_packet(entries_.pop_front());
  }
  return released_bytes;
}

void SendBuffer::restart() {
  payloads_.clear();
  search_lead_bytes_ = SIZE_MAX;
  peer_sequence_ = pending_cursor_ = floor_ = begin_;
  pending_count_ = pending_bytes_ = unsent_bytes_ = outstanding_bytes_ = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    entry = {static_cast<const PacketDescriptor&>(entry)};
    outstanding_bytes_ += PacketPool::get_block_size(entry.size);
    set_pending(begin_ + index, entry);
  }
}

std::optional<SequenceNumber> SendBuffer::get_floor() const {
  // A receipt that confirms a packet also reports its delivery, so only an abandoned packet separates the two values.
  return floor_ > peer_sequence_ ? std::optional(floor_) : std::nullopt;
}

SendBuffer::Entry* SendBuffer::find_unsettled(SequenceNumber sequence) {
  if (sequence - begin_ >= entries_.size()) return nullptr;
  Entry& entry = entries_[sequence - begin_];
  return entry.is_settled() ? nullptr : &entry;
}

SendBuffer::Entry* SendBuffer::find_unsettled(const Piece& piece, size_t index) {
  Entry* const entry = find_unsettled(get_sequence(piece) + index);
  return entry != nullptr && piece.kind == Piece::Kind::fragment && entry->attempt != piece.attempt ? nullptr : entry;
}

void SendBuffer::set_pending(SequenceNumber sequence, Entry& entry) {
  entry.status = Status::pending;
  pending_cursor_ = pending_count_++ == 0 ? sequence : std::min(pending_cursor_, sequence);
  pending_bytes_ += entry.get_direct_size();
  unsent_bytes_ += entry.get_unsent_size();
}

void SendBuffer::set_status(Entry& entry, Status status) {
  if (std::exchange(entry.status, status) == Status::pending) {
    --pending_count_;
    pending_bytes_ -= entry.get_direct_size();
    unsent_bytes_ -= entry.get_unsent_size();
  }
  if (!entry.is_settled()) return;
  if (entry.has_payload) payloads_.remove_packet(entry);
  if (!retains_packets_) account_.release_packet(entry);
}

void SendBuffer::raise_floor() {
  while (floor_ < get_range().end && entries_[floor_ - begin_].is_settled()) ++floor_;
}

}  // namespace stackbond
