// Loads the state of a link into the cache. The levels follow its pointers: the link; its channels, keys and flows;
// their rings; and the packets (journal/memory_latency.md).

#include "base/prefetch.h"
#include "multilink/connection.h"

namespace stackbond {
namespace {

// About as many datagrams or packets as one receipt confirms.
constexpr size_t confirmed_count = 32;
constexpr size_t typical_packet_size = 1024;
// A link with more flows is busy enough to stay in the cache.
constexpr size_t max_flow_count = 6;

}  // namespace

void SentLog::prefetch_records(size_t settled_count, size_t added_count) const {
  records_.prefetch_ends(std::max<size_t>(settled_count, 1), added_count);
  pieces_.prefetch_ends(settled_count, 2 * added_count);
  // get_deadline() reads these.
  for (const uint64_t number : {first_timed_ + 1, first_prompt_}) {
    if (number < get_next_number()) prefetch_line(&records_[number - begin_]);
  }
}

void SendBuffer::prefetch_entries(size_t settled_count, size_t added_count) const {
  entries_.prefetch_ends(settled_count, added_count);
}

void FlowQueue::prefetch_flows(int level) const {
  const auto flows = std::span(flows_).first(std::min(flows_.size(), max_flow_count));
  if (level == 0) {
    prefetch_memory(flows.data(), flows.size_bytes());
    prefetch_table_entry(flow_indexes_, uint16_t{0});
    new_flows_.prefetch_ends(0);
    old_flows_.prefetch_ends(0);
    return;
  }
  for (const Flow& flow : flows) {
    if (level == 1) {
      flow.packets.prefetch_ends(1);
      continue;
    }
    if (!flow.packets.empty())
      prefetch_memory(flow.packets.front().get(), sizeof(Packet) + std::min(flow.bytes, max_packet_size));
  }
}

void Connection::prefetch_state(LinkAccess access, int level) const {
  const PacketSource& source = sender_.get_source();
  if (access == LinkAccess::acknowledge) return level == 0 ? prefetch_range(this, &state_timers_ + 1) : void();
  if (level == 0) {
    return access == LinkAccess::enqueue ? prefetch_range(this, &source.get_buffer() + 1) : prefetch_object(*this);
  }
  if (access != LinkAccess::receive) source.get_queue().prefetch_flows(level - 1);
  if (access == LinkAccess::enqueue || !cipher_) return;
  const bool is_receive = access == LinkAccess::receive;
  const size_t settled_count = is_receive ? confirmed_count : 0;
  const size_t added_count =
      is_receive ? 0 : std::min(source.get_queued_bytes() / typical_packet_size + 1, confirmed_count);
  if (level == 1) {
    for (const Channel* const channel : channels_.list_awake()) prefetch_object(*channel);
    if (is_receive) {
      cipher_->prefetch_receive_key(receiver_.is_in_burst() ? max_packet_size : 0);
    } else {
      cipher_->prefetch_send_key(source.get_queued_bytes());
    }
    source.get_buffer().prefetch_entries(settled_count, added_count);
  } else if (level == 2) {
    for (const Channel* const channel : channels_.list_awake())
      channel->sender.prefetch_log(settled_count, added_count);
  }
}

}  // namespace stackbond
