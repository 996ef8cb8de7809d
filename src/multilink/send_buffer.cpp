#include "multilink/send_buffer.h"

#include "multilink/packet_pool.h"

namespace stackbond {

Transmission PayloadTable::add_packet(Packet& packet) {
  packet.payload_id = floor_ + entries_.size();
  entries_.push_back({&packet});
  bytes_ += PacketPool::get_block_size(packet.size);
  return {.number = packet.payload_id, .kind = Piece::Kind::payload};
}

Packet* PayloadTable::find_packet(const Transmission& transmission) {
  const Entry* const entry = find_entry(transmission.number);
  return entry != nullptr && entry->attempt == transmission.attempt ? entry->packet : nullptr;
}

void PayloadTable::confirm_piece(const Piece& piece) {
  Entry* const entry = find_entry(piece.number);
  if (entry == nullptr || entry->attempt != piece.attempt) return;
  entry->confirmed_size += piece.length;
  if (entry->confirmed_size == entry->packet->size) set_lost(*entry, false);
}

void PayloadTable::mark_lost(const Piece& piece) {
  Entry* const entry = find_entry(piece.number);
  if (entry == nullptr || entry->attempt != piece.attempt || entry->is_lost) return;
  set_lost(*entry, true);
  lost_ids_.push_back(piece.number);
}

Transmission PayloadTable::restart_lost_payload() {
  while (true) {
    const uint64_t payload_id = lost_ids_.pop_back();
    Entry* const entry = find_entry(payload_id);
    if (entry == nullptr || !entry->is_lost) continue;
    set_lost(*entry, false);
    entry->confirmed_size = 0;
    return {.number = payload_id, .attempt = ++entry->attempt, .kind = Piece::Kind::payload};
  }
}

PayloadStatus PayloadTable::get_status(const Packet& packet) {
  const Entry* const entry = find_entry(packet.payload_id);
  if (entry == nullptr || entry->packet != &packet || entry->is_lost) return PayloadStatus::lost;
  return entry->confirmed_size == packet.size ? PayloadStatus::confirmed : PayloadStatus::in_flight;
}

void PayloadTable::remove_packet(const Packet& packet) {
  Entry* const entry = find_entry(packet.payload_id);
  if (entry == nullptr || entry->packet != &packet) return;
  set_lost(*entry, false);
  entry->packet = nullptr;
  bytes_ -= PacketPool::get_block_size(packet.size);
  for (; !entries_.empty() && entries_.front().packet == nullptr; ++floor_) entries_.pop_front();
  while (!lost_ids_.empty() && lost_ids_.front() < floor_) lost_ids_.pop_front();
}

PayloadTable::Entry* PayloadTable::find_entry(uint64_t payload_id) {
  if (payload_id - floor_ >= entries_.size()) return nullptr;
  Entry& entry = entries_[payload_id - floor_];
  return entry.packet == nullptr ? nullptr : &entry;
}

void PayloadTable::set_lost(Entry& entry, bool is_lost) {
  if (entry.is_lost) lost_bytes_ -= entry.packet->size;
  entry.is_lost = is_lost;
  if (is_lost) lost_bytes_ += entry.packet->size;
}

SequenceNumber SendBuffer::add_packet(PacketPtr packet) {
  const SequenceNumber sequence = get_range().end;
  const bool is_bound = packet->is_preloaded && payloads_.get_status(*packet) == PayloadStatus::confirmed;
  if (packet->is_preloaded && !is_bound) payloads_.remove_packet(*packet);
  const uint16_t size = packet->size;
  outstanding_bytes_ += PacketPool::get_block_size(size);
  entries_.push_back({.packet = std::move(packet), .size = size, .has_payload = is_bound});
  set_status(sequence, Status::pending);
  return sequence;
}

std::optional<Transmission> SendBuffer::start_lowest_pending(TimePoint abandon_before, TimePoint now) {
  for (pending_cursor_ = std::max(pending_cursor_, begin_); pending_count_ > 0; ++pending_cursor_) {
    const Entry& entry = entries_[pending_cursor_ - begin_];
    if (entry.status != Status::pending) continue;
    if (entry.loss_count < abandonment_loss_count || entry.first_send_time >= abandon_before)
      return start_transmission(pending_cursor_, now);
    set_status(pending_cursor_, Status::abandoned);
  }
  return std::nullopt;
}

Transmission SendBuffer::preload_pending_behind(size_t lead_bytes) {
  size_t preceding_bytes = 0;
  for (SequenceNumber sequence = std::max(pending_cursor_, begin_);; ++sequence) {
    Entry& entry = entries_[sequence - begin_];
    if (entry.status != Status::pending || entry.has_payload || entry.attempt > 0) continue;
    if (preceding_bytes >= lead_bytes) {
      entry.has_payload = true;
      pending_bytes_ -= entry.size;
      unsent_bytes_ -= entry.size;
      return payloads_.add_packet(*entry.packet);
    }
    preceding_bytes += entry.size;
  }
}

Transmission SendBuffer::start_transmission(SequenceNumber sequence, TimePoint now) {
  set_status(sequence, Status::in_flight);
  Entry& entry = entries_[sequence - begin_];
  entry.confirmed_size = 0;
  if (entry.attempt == 0) entry.first_send_time = now;
  if (entry.has_payload && entry.attempt == 0 && payloads_.get_status(*entry.packet) != PayloadStatus::confirmed) {
    payloads_.remove_packet(*entry.packet);
    entry.has_payload = false;
  }
  return {.number = sequence,
          .attempt = ++entry.attempt,
          .kind = entry.has_payload ? Piece::Kind::binding : Piece::Kind::fragment};
}

Packet* SendBuffer::find_packet(const Transmission& transmission) {
  if (transmission.kind == Piece::Kind::payload) return payloads_.find_packet(transmission);
  const Entry* const entry = find_unsettled(transmission.number);
  return entry != nullptr && entry->attempt == transmission.attempt ? entry->packet.get() : nullptr;
}

void SendBuffer::confirm_piece(const Piece& piece) {
  if (piece.kind == Piece::Kind::payload) {
    payloads_.confirm_piece(piece);
  } else if (piece.kind == Piece::Kind::binding) {
    for (SequenceNumber sequence = piece.number; sequence < piece.number + piece.length; ++sequence) {
      if (find_unsettled(sequence) != nullptr) set_status(sequence, Status::received);
    }
  } else if (Entry* const entry = find_unsettled(piece.number); entry != nullptr && entry->attempt == piece.attempt) {
    entry->confirmed_size += piece.length;
    if (entry->confirmed_size == entry->size) set_status(piece.number, Status::received);
  }
}

void SendBuffer::repair_piece(const Piece& piece, RepairCause cause) {
  if (piece.kind == Piece::Kind::payload) {
    payloads_.mark_lost(piece);
    return;
  }
  const bool is_binding = piece.kind == Piece::Kind::binding;
  for (SequenceNumber sequence = piece.number; sequence < piece.number + (is_binding ? piece.length : 1); ++sequence) {
    Entry* const entry = find_unsettled(sequence);
    if (entry == nullptr || entry->status == Status::pending || (!is_binding && entry->attempt != piece.attempt))
      continue;
    if (cause == RepairCause::loss && entry->loss_count < abandonment_loss_count) ++entry->loss_count;
    set_status(sequence, Status::pending);
  }
}

void SendBuffer::advance_peer(SequenceNumber sequence) {
  for (sequence = std::min(sequence, get_range().end); peer_sequence_ < sequence; ++peer_sequence_) {
    if (find_unsettled(peer_sequence_) != nullptr) set_status(peer_sequence_, Status::received);
    outstanding_bytes_ -= PacketPool::get_block_size(entries_[peer_sequence_ - begin_].size);
  }
  for (; !retains_packets_ && begin_ < peer_sequence_; ++begin_) entries_.pop_front();
}

void SendBuffer::release_below(SequenceNumber sequence) {
  advance_peer(sequence);
  for (; begin_ < sequence; ++begin_) {
    Entry entry = entries_.pop_front();
    account_.release(std::move(entry.packet), entry.size);
  }
}

void SendBuffer::restart() {
  payloads_.clear();
  peer_sequence_ = pending_cursor_ = floor_ = begin_;
  pending_count_ = pending_bytes_ = unsent_bytes_ = outstanding_bytes_ = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    entry = {.packet = std::move(entry.packet), .size = entry.size};
    outstanding_bytes_ += PacketPool::get_block_size(entry.size);
    set_status(begin_ + index, Status::pending);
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

void SendBuffer::set_status(SequenceNumber sequence, Status status) {
  Entry& entry = entries_[sequence - begin_];
  const size_t direct_size = entry.has_payload ? 0 : entry.size;
  const size_t unsent_size = entry.attempt == 0 ? direct_size : 0;
  if (entry.status == Status::pending) {
    --pending_count_;
    pending_bytes_ -= direct_size;
    unsent_bytes_ -= unsent_size;
  }
  entry.status = status;
  if (status == Status::pending) {
    pending_cursor_ = pending_count_++ == 0 ? sequence : std::min(pending_cursor_, sequence);
    pending_bytes_ += direct_size;
    unsent_bytes_ += unsent_size;
  }
  if (!entry.is_settled()) return;
  if (entry.has_payload) payloads_.remove_packet(*entry.packet);
  if (!retains_packets_) account_.release(std::move(entry.packet), entry.size);
  while (floor_ < get_range().end && entries_[floor_ - begin_].is_settled()) ++floor_;
}

}  // namespace stackbond
