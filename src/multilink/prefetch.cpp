// Loads the state of a link into the cache. The levels follow its pointers: the link; its channels, keys and rings; and
// the logs and the packets (journal/memory_latency.md).

#include "base/prefetch.h"
#include "multilink/connection.h"

namespace stackbond {
namespace {

// About as many datagrams or packets as one receipt confirms.
constexpr size_t confirmed_count = 16;
constexpr size_t typical_packet_size = 1024;
// The packets of the longest batch.
constexpr size_t max_added_count = 48;
// A poll starts up to one iteration after its deadline.
constexpr Duration max_poll_delay = 3ms;
// A link with more flows is busy enough to stay in the cache.
constexpr size_t max_flow_count = 6;

void prefetch_sender(const Channel& channel) { prefetch_range(&channel, &channel.arrivals); }

}  // namespace

void SentLog::prefetch_records(size_t settled_count, size_t added_count) const {
  records_.prefetch_ends(settled_count, added_count);
}

void SendBuffer::prefetch_entries(size_t settled_count, size_t added_count) const {
  entries_.prefetch_ends(settled_count, added_count);
}

void Reassembler::prefetch_next_packet(int level) const {
  if (level == 0) packets_.prefetch_front();
  if (level == 1 && packets_.get_begin() < packets_.get_end())
    prefetch_line(packets_.find_packet(packets_.get_begin()));
}

void FlowQueue::prefetch_flows() const {
  batch_.prefetch_ends(0, 1);
  for (const Flow& flow : std::span(flows_).first(std::min(flows_.size(), max_flow_count))) {
    prefetch_line(&flow);
    if (backlogged_flow_count_ == 0) continue;
    prefetch_line(&flow.packets);
    prefetch_line(&flow.manager);
  }
}

void FlowQueue::prefetch_packets(int level) const {
  if (!batch_.empty()) {
    if (level == 0) batch_.prefetch_ends(max_added_count, 0);
    if (level == 1) prefetch_first_payloads(batch_, /*whole_count=*/2);
  } else if (!empty()) {
    if (level == 0) prefetch_range(get_batch_state_end(), this + 1);
    for (const Flow& flow : std::span(flows_).first(std::min(flows_.size(), max_flow_count))) {
      if (level == 0) prefetch_object(flow);
      if (level == 1) flow.packets.prefetch_ends(2 * payload_prefetch_distance, 0);
      if (level == 2) prefetch_first_payloads(flow.packets, /*whole_count=*/backlogged_flow_count_ > 1 ? 1 : 2);
    }
  }
}

// pop_packet() loads the others.
void FlowQueue::prefetch_first_payloads(const RingBuffer<QueuedPacket>& packets, size_t whole_count) {
  for (size_t index = 0; index < std::min(packets.size(), payload_prefetch_distance); ++index) {
    const QueuedPacket& packet = packets[index];
    if (!packet.is_preloaded) prefetch_memory(packet.data, index < whole_count ? packet.size : 1);
  }
}

void Connection::prefetch_state(LinkAccess access, int level) const {
  switch (access) {
    case LinkAccess::enqueue:
      if (level == 0) {
        prefetch_range(this, sender_.get_source().get_queue().get_batch_state_end());
        sender_.get_source().get_buffer().prefetch_pending_count();
      }
      if (level == 1) sender_.get_source().get_queue().prefetch_flows();
      return;
    case LinkAccess::acknowledge:
      if (level == 0) prefetch_range(&deadline_, &state_timers_ + 1);
      return;
    case LinkAccess::poll:
    case LinkAccess::receive:
      if (level == 0) {
        const FlowQueue& queue = sender_.get_source().get_queue();
        prefetch_range(this, queue.get_batch_state_end());
        return prefetch_range(&queue + 1, &attachments_);
      }
      if (!cipher_) return;
      return access == LinkAccess::poll ? prefetch_for_poll(level) : prefetch_for_receipt(level);
  }
}

void Connection::prefetch_for_poll(int level) const {
  const PacketSource& source = sender_.get_source();
  const size_t queued_bytes = source.get_queued_bytes();
  if (level == 1 && deadline_ != distant_past && receiver_.is_piggyback_due(deadline_)) {
    for (const Channel* const channel : channels_.list_used()) prefetch_object(channel->arrivals);
  }
  // A datagram has loaded the channels that it wakes.
  if (level == 1 && deadline_ != distant_past) {
    for (const Channel* const channel : channels_.select_channels(channels_.get_due_mask(deadline_)))
      prefetch_sender(*channel);
  }
  if (queued_bytes == 0 || source.get_batch_time() > std::max(deadline_, get_last_receive_time()) + max_poll_delay)
    return level == 1 ? prefetch_for_link_control() : void();
  const size_t added_count = std::min(queued_bytes / typical_packet_size + 1,
                                      source.get_queue().has_backlog() ? confirmed_count : max_added_count);
  source.get_queue().prefetch_packets(level - 1);
  if (level == 1) {
    for (const Channel* const channel : channels_.select_channels(sender_.get_candidate_channels()))
      prefetch_sender(*channel);
    cipher_->prefetch_send_key(queued_bytes);
    source.get_buffer().prefetch_entries(0, added_count);
  } else if (level == 2) {
    for (const Channel* const channel : channels_.select_channels(sender_.get_candidate_channels()))
      channel->sender.prefetch_log(0, added_count);
  }
}

void Connection::prefetch_for_link_control() const {
  if (get_link_control_deadline() > deadline_) return;
  cipher_->prefetch_send_key(0);
  const ChannelMask mask =
      may_skip_control_schedule(deadline_) ? get_channel_bit(receiver_.get_last_channel()) : UINT8_MAX;
  for (const Channel* const channel : channels_.select_channels(mask)) prefetch_sender(*channel);
}

void Connection::prefetch_for_receipt(int level) const {
  const ChannelSet::Selection channels = channels_.select_channels(channels_.get_in_flight_mask());
  receiver_.get_reassembler().prefetch_next_packet(level - 1);
  if (level == 1) {
    for (const Channel* const channel : channels) prefetch_sender(*channel);
    sender_.get_source().get_buffer().prefetch_entries(confirmed_count, 0);
  } else if (level == 2) {
    for (const Channel* const channel : channels) channel->sender.prefetch_log(confirmed_count, 0);
  }
}

void Connection::prefetch_for_datagram(ChannelIndex index, size_t size) const {
  const Channel* const channel = channels_.find_channel(index);
  if (!cipher_ || channel == nullptr) return;
  cipher_->prefetch_receive_key(size);
  if ((channels_.get_in_flight_mask() & get_channel_bit(index)) == 0) prefetch_sender(*channel);
  prefetch_object(channel->arrivals);
}

}  // namespace stackbond
