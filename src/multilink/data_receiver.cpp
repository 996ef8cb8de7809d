#include "multilink/data_receiver.h"

#include "base/timing.h"
#include "multilink/peer_clock.h"

namespace stackbond {
namespace {

// A receipt leaves without delay after this many datagrams.
constexpr uint32_t max_pending_receipt_count = 128;
// A peer that sends data at least this often needs no separate datagram for a receipt in normal mode.
constexpr Duration max_dense_gap = 12ms;
constexpr Duration min_dense_duration = 100ms;
// After this long without data, the peer may be unable to send: its channels are stalled, or this end is not running.
constexpr Duration min_interruption = timing::silence_timeout;

static_assert(immediate_receipt_interval + max_dense_gap < get_receipt_delay(ReceiptMode::normal));

}  // namespace

void DataReceiver::start_term(SequenceNumber first_sequence, TimePoint now) {
  reassembler_.restart(first_sequence, LossReason::owner_failure);
  receipts_ = {};
  highest_floor_ = 0;
  last_receive_time_ = now;
}

void DataReceiver::record_arrival(Channel& channel, size_t size, TimePoint now) {
  channel.received_bytes += size;
  if (std::exchange(last_channel_, channel.index) != channel.index) other_receive_time_ = last_receive_time_;
  channel.last_receive_time = last_receive_time_ = now;
}

void DataReceiver::apply_frames(Channel& channel, uint64_t number, const Frames& frames, bool is_oversized,
                                TimePoint arrival_time, TimePoint now) {
  const bool has_data = !frames.fragments.empty() || !frames.bindings.empty();
  const bool ends_interruption = has_data && now - last_data_time_ > min_interruption;
  if (has_data && now - std::exchange(last_data_time_, now) > max_dense_gap) burst_start_time_ = now;
  const bool is_stored = add_data_frames(frames, now) && !is_oversized;
  if (ends_interruption) gap_restart_time_ = now;
  const bool has_new_gap = channel.arrivals.add_datagram(number, is_stored, has_data, arrival_time, now);
  if (frames.payload_floor) reassembler_.discard_payloads_below(*frames.payload_floor);
  if (frames.floor) {
    const SequenceNumber floor = expand_number(*frames.floor, reassembler_.get_next_sequence());
    highest_floor_ = std::max(highest_floor_, floor);
    channel.arrivals.add_floor(floor, now);
    reassembler_.add_floor(floor, now);
  }
  schedule_receipt(channel, frames.flags.receipt_mode, has_new_gap, now);
}

bool DataReceiver::add_data_frames(const Frames& frames, TimePoint now) {
  const SequenceNumber previous_sequence = reassembler_.get_next_sequence();
  bool is_stored = true;
  // Bindings go first, because they let the fragments behind them be delivered without a copy.
  for (const BindingFrame& binding : frames.bindings) is_stored = reassembler_.add_binding(binding, now) && is_stored;
  for (const FragmentFrame& fragment : frames.fragments)
    is_stored = reassembler_.add_fragment(fragment, now) && is_stored;
  if (reassembler_.get_next_sequence() > previous_sequence) gap_restart_time_ = now;
  return is_stored;
}

// A recovered datagram is still reported as missing, so the sender measures the loss and repairs what was not stored.
void DataReceiver::apply_parity(Channel& channel, uint64_t number, ByteView plaintext,
                                const std::optional<ParityFrame>& parity, TimePoint now) {
  std::unique_ptr<ParityGroup>& group = channel.received_parity;
  if (!parity) {
    if (!group->add_datagram(number, plaintext)) group.reset();
  } else if (!group) {
    group = std::make_unique<ParityGroup>(number + 1, now);
  } else {
    const ByteView recovered = group->recover_plaintext(number, *parity);
    if (Frames frames; !recovered.empty() && parse_frames(recovered, frames)) add_data_frames(frames, now);
    *group = ParityGroup(number + 1, now);
  }
}

void DataReceiver::schedule_receipt(const Channel& channel, ReceiptMode mode, bool has_new_gap, TimePoint now) {
  TimePoint& deadline = receipts_.deadline;
  if (has_new_gap) deadline = std::min(deadline, now + channel.arrivals.get_reorder_delay());
  if (mode == ReceiptMode::none) return;
  const bool may_wait = ++receipts_.pending_count < max_pending_receipt_count;
  deadline = std::min(deadline, may_wait ? now + get_receipt_delay(mode) : now);
}

TimePoint DataReceiver::skip_gaps(TimePoint now) {
  TimePoint deadline = no_deadline;
  if (highest_floor_ > reassembler_.get_next_sequence()) {
    SequenceNumber minimum = highest_floor_;
    for (const auto& channel : channels_) {
      if (!channel->is_configured || now - channel->last_receive_time > channel_live_timeout) continue;
      minimum = std::min(minimum, channel->arrivals.get_passed_sequence(now));
      deadline = std::min(deadline, channel->arrivals.get_pass_time());
    }
    reassembler_.skip_passed_gaps(minimum);
  }
  while (get_gap_deadline() <= now) {
    reassembler_.skip_expired_gaps(reassembler_.get_deadline());
    // The sender may be waiting for its window to move.
    request_receipt(now);
  }
  return std::min(deadline, get_gap_deadline());
}

// The peer repairs its lowest packet first, and nothing during an interruption. Unless it has abandoned the first gap,
// the timeout therefore starts again after each delivery and each interruption, which adds at most resume_limit.
TimePoint DataReceiver::get_gap_deadline() const {
  const TimePoint deadline = reassembler_.get_deadline();
  if (deadline == no_deadline || highest_floor_ > reassembler_.get_next_sequence()) return deadline;
  const TimePoint restarted_deadline = std::max(deadline, gap_restart_time_ + reassembler_.get_gap_timeout());
  const bool is_interrupted = restarted_deadline - last_data_time_ > min_interruption;
  return std::min(is_interrupted ? no_deadline : restarted_deadline, deadline + timing::resume_limit);
}

bool DataReceiver::is_piggyback_due(TimePoint now) const {
  return receipts_.deadline != no_deadline &&
         now >= std::min(receipts_.deadline, receipts_.last_send_time + immediate_receipt_interval);
}

void DataReceiver::write_receipt(OutgoingDatagram& datagram, TimePoint now) {
  ReceiptFrame receipt;
  receipt.timestamp = PeerClock::encode_time(now);
  receipt.next_sequence = truncate_number(reassembler_.get_next_sequence());
  receipt.window = reassembler_.get_window();
  for (Channel* const channel : channels_.list_used()) {
    if (!channel->arrivals.needs_receipt(datagram.flags.is_answer, now)) continue;
    receipt.channels.emplace_back().channel = channel->index;
    channel->arrivals.fill_receipt(receipt.channels.back(), now);
  }
  write_frame(receipt, datagram.writer);
  // Probes and answers take any channel, and the peer's data needs its receipt on a fast one.
  const bool keeps_deadline = (datagram.flags.is_probe || datagram.flags.is_answer) &&
                              now - last_data_time_ <= get_receipt_delay(ReceiptMode::lazy);
  receipts_ = {.deadline = keeps_deadline ? receipts_.deadline : no_deadline, .last_send_time = now};
}

bool DataReceiver::is_peer_dense(TimePoint now) const {
  return now - last_data_time_ < max_dense_gap && now - burst_start_time_ > min_dense_duration;
}

}  // namespace stackbond
