#include "multilink/reassembler.h"

namespace stackbond {
namespace {

// Copies `frame` into the incomplete `packet`. Returns false if it contradicts earlier fragments or cannot be tracked.
bool copy_fragment(const FragmentFrame& frame, Packet& packet) {
  const auto end = static_cast<uint16_t>(frame.offset + frame.data.size());
  if (packet.size != 0 && (end > packet.size || (frame.is_last && end != packet.size))) return false;
  if (!packet.fragments.insert(frame.offset, end)) return false;
  copy_bytes(frame.data, packet.get_storage().subspan(frame.offset));
  if (frame.is_last) packet.size = end;
  return true;
}

}  // namespace

void Reassembler::restart(SequenceNumber next_sequence, LossReason reason) {
  is_suspended_ = false;
  advance_to(packets_.get_end(), reason);
  packets_ = PacketWindow(next_sequence);
  payloads_ = PacketWindow();
  blocked_.clear();
}

void Reassembler::resume_delivery(SequenceNumber next_sequence) {
  is_suspended_ = false;
  packets_.discard_below(next_sequence);
  deliver_complete_packets();
}

bool Reassembler::add_fragment(const FragmentFrame& frame, TimePoint now) {
  PacketWindow& window = frame.is_payload ? payloads_ : packets_;
  const uint64_t number = expand_number(frame.number, window.get_begin());
  if (number < window.get_begin()) return true;
  if (number - window.get_begin() >= max_window_packets) return false;

  const bool is_next = !frame.is_payload && number == window.get_begin();
  if (is_next && frame.offset == 0 && frame.is_last && !is_suspended_) {
    packets_.pop_front();
    listener_.deliver_packet(number, frame.data);
    deliver_complete_packets();
    return true;
  }
  Packet* packet = window.find_packet(number);
  if (packet == nullptr) {
    const size_t size = frame.is_last ? frame.offset + frame.data.size() : max_packet_size;
    PoolAccount& account = frame.is_payload ? payload_account_ : packet_account_;
    PacketPtr allocated = is_next ? account.allocate_from_reserve(size) : account.allocate(size);
    if (!allocated) return false;
    packet = allocated.get();
    window.store_packet(number, std::move(allocated));
  }
  if (packet->is_complete()) return true;
  if (!copy_fragment(frame, *packet)) return false;
  if (!frame.is_payload && packet->is_complete()) handle_complete_packet(number, now);
  return true;
}

bool Reassembler::add_binding(const BindingFrame& frame, TimePoint now) {
  const SequenceNumber first_sequence = expand_number(frame.sequence, packets_.get_begin());
  const uint64_t first_id = expand_number(frame.payload_id, payloads_.get_begin());
  if (first_sequence + frame.count > packets_.get_begin() + max_window_packets) return false;
  for (uint64_t id = payloads_.find_next_number(first_id); id < first_id + frame.count;
       id = payloads_.find_next_number(id + 1)) {
    const SequenceNumber sequence = first_sequence + (id - first_id);
    PacketPtr payload = payloads_.take_packet(id);
    if (!payload->is_complete() || sequence < packets_.get_begin()) continue;
    packets_.store_packet(sequence, std::move(payload));
    handle_complete_packet(sequence, now);
  }
  return true;
}

void Reassembler::discard_payloads_below(TruncatedNumber payload_floor) {
  payloads_.discard_below(expand_number(payload_floor, payloads_.get_begin()));
}

void Reassembler::add_floor(SequenceNumber floor, TimePoint now) {
  if (floor <= packets_.get_begin() || (!blocked_.empty() && floor <= blocked_.back().sequence)) return;
  // Rounding up lets the packets of one millisecond share an entry.
  const TimePoint deadline = std::chrono::ceil<std::chrono::milliseconds>(now + gap_timeout_);
  if (blocked_.empty() || blocked_.back().deadline != deadline) blocked_.push_back({.deadline = deadline});
  blocked_.back().sequence = floor;
}

void Reassembler::skip_expired_gaps(TimePoint now) {
  while (get_deadline() <= now) advance_to(blocked_.front().sequence, LossReason::gap_timeout);
}

TimePoint Reassembler::get_deadline() const {
  return blocked_.empty() || is_suspended_ ? no_deadline : blocked_.front().deadline;
}

bool Reassembler::check_stored_data() {
  const bool have_packets_advanced = packets_.check_progress();
  return !payloads_.check_progress() || !have_packets_advanced;
}

void Reassembler::trim() {
  packets_.trim();
  payloads_.trim();
  blocked_.trim();
}

void Reassembler::handle_complete_packet(SequenceNumber sequence, TimePoint now) {
  if (sequence == packets_.get_begin()) {
    deliver_complete_packets();
  } else {
    add_floor(sequence, now);
  }
}

void Reassembler::deliver_complete_packets() {
  if (is_suspended_) return;
  while (packets_.is_front_complete()) {
    const SequenceNumber sequence = packets_.get_begin();
    // Packets that have waited for a slower channel have left the cache.
    if (const Packet* const packet = packets_.find_packet(sequence + 2)) prefetch_line(packet);
    if (Packet* const packet = packets_.find_packet(sequence + 1))
      prefetch_memory(packet->get_bytes().data(), packet->size);
    listener_.deliver_packet(sequence, packets_.pop_front()->get_bytes());
  }
  while (!blocked_.empty() && blocked_.front().sequence <= packets_.get_begin()) blocked_.pop_front();
}

void Reassembler::advance_to(SequenceNumber sequence, LossReason reason) {
  while (packets_.get_begin() < sequence) {
    const SequenceNumber gap_begin = packets_.get_begin();
    while (packets_.get_begin() < sequence && !packets_.is_front_complete())
      packets_.discard_below(std::min(sequence, packets_.find_next_number(packets_.get_begin() + 1)));
    listener_.skip_packets({gap_begin, packets_.get_begin()}, reason);
    deliver_complete_packets();
  }
}

}  // namespace stackbond
