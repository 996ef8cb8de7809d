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

PacketPtr& Reassembler::PacketWindow::get_slot(uint64_t number) {
  while (slots.size() <= number - begin) slots.push_back(nullptr);
  return slots[number - begin];
}

PacketPtr Reassembler::PacketWindow::pop_front() {
  ++begin;
  return slots.empty() ? nullptr : slots.pop_front();
}

void Reassembler::restart(SequenceNumber next_sequence, LossReason reason) {
  advance_to(packets_.begin + packets_.slots.size(), reason);
  packets_ = {.begin = next_sequence};
  payloads_ = {};
  blocked_.clear();
}

bool Reassembler::add_fragment(const FragmentFrame& frame, TimePoint now) {
  PacketWindow& window = frame.is_payload ? payloads_ : packets_;
  const uint64_t number = expand_number(frame.number, window.begin);
  if (number < window.begin) return true;
  if (number - window.begin >= max_window_packets) return false;

  const bool is_next = !frame.is_payload && number == window.begin;
  if (is_next && frame.offset == 0 && frame.is_last) {
    packets_.pop_front();
    listener_.deliver_packet(number, frame.data);
    deliver_complete_packets();
    return true;
  }
  PacketPtr& packet = window.get_slot(number);
  if (!packet) {
    const size_t size = frame.is_last ? frame.offset + frame.data.size() : max_packet_size;
    PoolAccount& account = frame.is_payload ? payload_account_ : packet_account_;
    packet = is_next ? account.allocate_from_reserve(size) : account.allocate(size);
    if (!packet) return false;
  }
  if (packet->is_complete()) return true;
  if (!copy_fragment(frame, *packet)) return false;
  if (!frame.is_payload && packet->is_complete()) handle_complete_packet(number, now);
  return true;
}

bool Reassembler::add_binding(const BindingFrame& frame, TimePoint now) {
  const SequenceNumber first_sequence = expand_number(frame.sequence, packets_.begin);
  const uint64_t first_id = expand_number(frame.payload_id, payloads_.begin);
  if (first_sequence + frame.count > packets_.begin + max_window_packets) return false;
  const uint64_t end_id = std::min(first_id + frame.count, payloads_.begin + payloads_.slots.size());
  for (uint64_t id = std::max(first_id, payloads_.begin); id < end_id; ++id) {
    const SequenceNumber sequence = first_sequence + (id - first_id);
    PacketPtr payload = std::move(payloads_.get_slot(id));
    if (!payload || !payload->is_complete() || sequence < packets_.begin) continue;
    packets_.get_slot(sequence) = std::move(payload);
    handle_complete_packet(sequence, now);
  }
  return true;
}

void Reassembler::discard_payloads_below(TruncatedNumber payload_floor) {
  const uint64_t floor = expand_number(payload_floor, payloads_.begin);
  while (payloads_.begin < floor && !payloads_.slots.empty()) payloads_.pop_front();
  payloads_.begin = std::max(payloads_.begin, floor);
}

void Reassembler::add_floor(SequenceNumber floor, TimePoint now) {
  if (floor <= packets_.begin || (!blocked_.empty() && floor <= blocked_.back().sequence)) return;
  // Rounding up lets the packets of one millisecond share an entry.
  const TimePoint deadline = std::chrono::ceil<std::chrono::milliseconds>(now + gap_timeout_);
  if (blocked_.empty() || blocked_.back().deadline != deadline) blocked_.push_back({.deadline = deadline});
  blocked_.back().sequence = floor;
}

void Reassembler::skip_expired_gaps(TimePoint now) {
  while (get_deadline() <= now) advance_to(blocked_.front().sequence, LossReason::gap_timeout);
}

TimePoint Reassembler::get_deadline() const { return blocked_.empty() ? no_deadline : blocked_.front().deadline; }

bool Reassembler::check_stored_data() {
  const bool have_packets_advanced = packets_.check_progress();
  return !payloads_.check_progress() || !have_packets_advanced;
}

void Reassembler::trim() {
  packets_.slots.trim();
  payloads_.slots.trim();
  blocked_.trim();
}

void Reassembler::handle_complete_packet(SequenceNumber sequence, TimePoint now) {
  if (sequence == packets_.begin) {
    deliver_complete_packets();
  } else {
    add_floor(sequence, now);
  }
}

void Reassembler::deliver_complete_packets() {
  while (packets_.is_front_complete()) {
    // Packets that have waited for a slower channel have left the cache.
    if (packets_.slots.size() > 2) prefetch_line(packets_.slots[2].get());
    if (packets_.slots.size() > 1 && packets_.slots[1]) {
      const ByteView next_packet = packets_.slots[1]->get_bytes();
      prefetch_memory(next_packet.data(), next_packet.size());
    }
    const SequenceNumber sequence = packets_.begin;
    listener_.deliver_packet(sequence, packets_.pop_front()->get_bytes());
  }
  while (!blocked_.empty() && blocked_.front().sequence <= packets_.begin) blocked_.pop_front();
}

void Reassembler::advance_to(SequenceNumber sequence, LossReason reason) {
  while (packets_.begin < sequence) {
    const SequenceNumber gap_begin = packets_.begin;
    while (packets_.begin < sequence && !packets_.slots.empty() && !packets_.is_front_complete()) packets_.pop_front();
    if (packets_.slots.empty()) packets_.begin = sequence;
    listener_.skip_packets({gap_begin, packets_.begin}, reason);
    deliver_complete_packets();
  }
}

}  // namespace stackbond
