#include "multilink/packet_source.h"

namespace stackbond {
namespace {

// Less room than this in a datagram is not worth a fragment header.
constexpr size_t min_frame_room = 2 * max_fragment_header_size;
constexpr Duration min_rate_limit_wait = 2ms;
// See BatchTimer.
constexpr Duration rate_limit_wait_per_level = 10ms;

// Returns whether `transmission` follows the last frame of `pieces` in one piece.
bool continues_piece(const Transmission& transmission, const PieceList& pieces) {
  if (pieces.empty()) return false;
  const Piece& piece = pieces.back();
  return piece.kind == transmission.kind && static_cast<uint32_t>(transmission.number) == piece.number + piece.count &&
         (piece.kind == Piece::Kind::binding ? piece.count < Piece::max_count : piece.attempt == transmission.attempt);
}

Piece make_piece(const Transmission& transmission, uint16_t size) {
  return Piece{.number = static_cast<uint32_t>(transmission.number),
               .first_size = size,
               .attempt = transmission.attempt,
               .kind = transmission.kind};
}

void add_fragment(const Transmission& transmission, uint16_t size, PieceList& pieces) {
  if (!continues_piece(transmission, pieces)) return pieces.push_back(make_piece(transmission, size));
  ++pieces.back().count;
  pieces.back().last_size = size;
}

// Writes binding frames, and extends the latest one instead where the numbers continue it.
class BindingWriter {
 public:
  void write_binding(const Transmission& transmission, uint64_t payload_id, ByteWriter& writer, PieceList& pieces) {
    if (continues_piece(transmission, pieces) && payload_id == first_payload_id_ + pieces.back().count) {
      ++pieces.back().count;
    } else {
      output_ = writer.reserve(binding_frame_size);
      first_payload_id_ = payload_id;
      pieces.push_back(make_piece(transmission, 0));
    }
    ByteWriter frame_writer(output_);
    write_frame(
        BindingFrame{truncate_number(pieces.back().number), truncate_number(first_payload_id_), pieces.back().count},
        frame_writer);
  }

 private:
  MutableByteView output_;
  uint64_t first_payload_id_ = 0;
};

// Returns how much of `packet` fits, from transmission.offset on.
uint16_t get_fragment_size(const Transmission& transmission, ByteView packet, const ByteWriter& writer) {
  return static_cast<uint16_t>(std::min(packet.size() - transmission.offset,
                                        writer.get_remaining_size() - get_fragment_header_size(transmission.offset)));
}

// Writes the next `size` bytes of `packet`, and advances transmission.offset.
void write_fragment(Transmission& transmission, ByteView packet, size_t size, ByteWriter& writer) {
  const ByteView rest = packet.subspan(transmission.offset);
  write_frame(FragmentFrame{.is_payload = transmission.kind == Piece::Kind::payload,
                            .number = truncate_number(transmission.number),
                            .offset = transmission.offset,
                            .is_last = size == rest.size(),
                            .data = rest.first(size)},
              writer);
  transmission.offset += static_cast<uint16_t>(size);
}

// The pending packets of `buffer` leave before the queue, so they are part of `lead_bytes`.
size_t get_queue_lead(const SendBuffer& buffer, size_t lead_bytes) {
  return lead_bytes - std::min(lead_bytes, buffer.get_pending_bytes());
}

}  // namespace

SendBudgets PacketSource::get_final_budgets() const {
  SendBudgets budgets = budgets_;
  budgets.preloads.charge_cancellation(get_preloaded_bytes(), poll_time_);
  return budgets;
}

void PacketSource::inherit_budgets(const SendBudgets& budgets, TimePoint now) {
  budgets_ = budgets;
  hold_packets(budgets_.plan.get_release_time(), now);
}

void PacketSource::hold_packets(TimePoint time, TimePoint now) {
  if (time > now) rate_release_time_ = rate_release_time_ == no_deadline ? time : std::max(rate_release_time_, time);
}

// A repair does not wait for the budgets, because every later packet waits for it. The new packets do.
void PacketSource::charge_repair(const Transmission& transmission, TimePoint now) {
  budgets_.repairs.count_repair(now);
  if (transmission.attempt <= RepairBudget::max_unplanned_attempt_count) return;
  budgets_.plan.charge_packet(buffer_.find_packet(transmission).size(), now);
  budgets_.plan.limit_debt(max_queue_delay, now);
}

void PacketSource::restart() {
  buffer_.restart();
  has_numbered_ahead_ = false;
  queue_.reset_preloads();
  head_partial_.reset();
  duplicates_.clear();
  window_ = initial_window;
}

void PacketSource::trim() {
  buffer_.trim();
  payloads_.trim();
}

template <typename Starter>
void PacketSource::write_data(std::optional<Transmission>& partial, ByteWriter& writer, PieceList& pieces,
                              Starter start_next) {
  BindingWriter binding_writer;
  size_t fragment_count = 0;
  while (writer.get_remaining_size() >= min_frame_room &&
         std::max(pieces.size(), fragment_count) < max_data_frame_count) {
    if (!partial) partial = start_next();
    if (!partial) return;
    if (const ByteView packet = buffer_.find_packet(*partial); !packet.empty()) {
      if (partial->kind == Piece::Kind::binding) {
        binding_writer.write_binding(*partial, buffer_.get_payload_id(partial->number), writer, pieces);
      } else {
        const uint16_t size = get_fragment_size(*partial, packet, writer);
        add_fragment(*partial, size, pieces);
        write_fragment(*partial, packet, size, writer);
        if (partial->offset < packet.size()) return;
        ++fragment_count;
      }
    }
    partial.reset();
  }
}

[[gnu::flatten]] void PacketSource::write_head_data(const Context& context, size_t max_fill_size, ByteWriter& writer,
                                                    PieceList& pieces) {
  write_data(head_partial_, writer, pieces, [&] {
    const bool is_full = writer.size() > max_fill_size && !pieces.empty() && queue_.is_transfer_next();
    return is_full && !buffer_.has_pending() ? std::nullopt : start_head_transmission(context);
  });
}

bool PacketSource::has_data_ahead(size_t lead_bytes) const {
  if (lead_bytes == infinite_lead) return false;
  const size_t queued_bytes = can_number_packet() ? queue_.get_direct_bytes() : 0;
  return buffer_.get_unsent_bytes() + queued_bytes > lead_bytes + max_packet_size;
}

void PacketSource::write_data_ahead(const Context& context, size_t lead_bytes, std::optional<Transmission>& partial,
                                    ByteWriter& writer, PieceList& pieces) {
  write_data(partial, writer, pieces, [&]() -> std::optional<Transmission> {
    if (!has_data_ahead(lead_bytes)) return std::nullopt;
    if (buffer_.has_pending_behind(lead_bytes)) return buffer_.start_pending_behind(lead_bytes, context.now);
    has_numbered_ahead_ = true;
    while (const QueuedPacket packet = take_packet(context)) {
      if (buffer_.get_unsent_bytes() >= lead_bytes) return buffer_.add_sent_packet(packet, context.now);
      buffer_.add_pending_packet(packet);
    }
    return std::nullopt;
  });
}

bool PacketSource::has_deep_data(size_t lead_bytes) {
  if (lead_bytes == infinite_lead) return false;
  return has_excess_loss(lead_bytes) ||
         (!payloads_.is_full(window_) &&
          (buffer_.has_pending_behind(lead_bytes) || (budgets_.preloads.check_queue(queue_.get_bytes(), poll_time_) &&
                                                      queue_.can_preload(get_queue_lead(buffer_, lead_bytes)))));
}

void PacketSource::write_deep_data(size_t lead_bytes, std::optional<Transmission>& partial, ByteWriter& writer,
                                   PieceList& pieces) {
  write_data(partial, writer, pieces, [&] { return start_deep_transmission(lead_bytes); });
}

void PacketSource::cancel_transmission(const Transmission& transmission) {
  buffer_.repair_piece(make_piece(transmission, 0), RepairCause::timeout);
}

void PacketSource::write_duplicates(ByteWriter& writer) {
  for (size_t count = 0;
       count < max_data_frame_count && has_duplicates() && writer.get_remaining_size() >= min_frame_room; ++count) {
    Transmission& transmission = duplicates_.front();
    const ByteView packet = buffer_.find_packet(transmission);
    if (!packet.empty()) write_fragment(transmission, packet, get_fragment_size(transmission, packet, writer), writer);
    if (transmission.offset >= packet.size()) duplicates_.discard_front(1);
  }
}

QueuedPacket PacketSource::take_packet(const Context& context) {
  if (!can_number_packet()) return {};
  const bool is_limited = rate_release_time_ != no_deadline;
  const QueuedPacket packet = is_limited ? queue_.dequeue_call_packet(context.queue_limits, context.now)
                                         : queue_.dequeue(context.queue_limits, context.now);
  if (!packet) return packet;
  // The extra wait lets several packets share a timer, a datagram and a system call.
  const Duration batch_wait = queue_.get_batch_level(context.now) * rate_limit_wait_per_level;
  budgets_.plan.set_burst_duration((get_preloaded_bytes() > 0 ? late_binding_burst_duration : plain_burst_duration) +
                                   batch_wait);
  budgets_.plan.charge_packet(packet.size, context.now);
  if (!is_limited && budgets_.plan.get_release_time() > context.now)
    rate_release_time_ = budgets_.plan.get_release_time() + min_rate_limit_wait + batch_wait;
  if (const TimePoint time = budgets_.repairs.count_new_packet(packet.size, context.now); !is_limited)
    hold_packets(time, context.now);
  const SequenceNumber sequence = buffer_.get_range().end;
  listener_.handle_packet_numbered(sequence, packet.get_bytes());
  if (is_duplicating_ && packet.may_be_duplicated) duplicates_.push_back({.number = sequence, .attempt = 1});
  return packet;
}

std::optional<Transmission> PacketSource::start_head_transmission(const Context& context) {
  if (buffer_.has_pending()) {
    RepairBudget* const budget = limits_repairs_ ? &budgets_.repairs : nullptr;
    if (const auto transmission = buffer_.start_lowest_pending(context.abandon_before, context.now, budget)) {
      if (limits_repairs_ && transmission->attempt > 1) charge_repair(*transmission, context.now);
      return transmission;
    }
  }
  const QueuedPacket packet = take_packet(context);
  return packet ? std::optional(buffer_.add_sent_packet(packet, context.now)) : std::nullopt;
}

std::optional<Transmission> PacketSource::start_deep_transmission(size_t lead_bytes) {
  if (!has_deep_data(lead_bytes)) return std::nullopt;
  // A new term resends what the slow channels had carried, which can be more than the others send in seconds.
  if (buffer_.has_pending_behind(lead_bytes) && !payloads_.is_full(window_))
    return buffer_.preload_pending_behind(lead_bytes);
  if (has_excess_loss(lead_bytes)) {
    const Transmission transmission = payloads_.restart_lost_payload();
    if (!limits_repairs_) return transmission;
    budgets_.repairs.spend_credit(payloads_.find_packet(transmission).size());
    charge_repair(transmission, poll_time_);
    return transmission;
  }
  return payloads_.add_packet(*queue_.preload_packet(get_queue_lead(buffer_, lead_bytes)));
}

}  // namespace stackbond
