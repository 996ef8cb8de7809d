#pragma once

// The types that the users of AgentLink and OwnerLink see.

#include <optional>
#include <span>

#include "base/ids.h"
#include "base/time.h"
#include "crypto/keys.h"
#include "multilink/link_options.h"
#include "multilink/packet_pool.h"
#include "wire/channel_transport.h"
#include "wire/outage_policy.h"
#include "wire/reasons.h"
#include "wire/site_report.h"

namespace stackbond {

// The kinds of calls of a link, by the state that they touch.
enum class LinkAccess : uint8_t { enqueue, acknowledge, poll, receive };
inline constexpr int link_prefetch_level_count = 3;

STACKBOND_NAMED_ENUM(ChannelState, joining, up, stalled, down);

struct ChannelStatus {
  ChannelState state = ChannelState::down;
  ChannelPolicy policy = ChannelPolicy::normal;
  // When data was last sent, the channel was too slow to carry the head of the queue.
  bool is_slow = false;
  Duration rtt{};
  // 0 until the rate has been measured.
  uint64_t rate_bits_per_second = 0;
  size_t max_datagram_size = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_datagrams = 0;
  uint64_t lost_datagrams = 0;
  // Of about the last 128 datagrams sent before `loss_time`, which is distant_past if there were too few.
  double loss_fraction = 0;
  TimePoint loss_time = distant_past;
  // Like sent_bytes and received_bytes, but only what this link has counted itself.
  uint64_t own_sent_bytes = 0;
  uint64_t own_received_bytes = 0;
  // A receipt on any channel shows that the peer takes this channel's datagrams in this term.
  bool is_confirmed = false;
  // The agent has the channel open, as far as this end knows.
  bool is_configured = false;
  // The latest arrival on the channel, or the start of the term if that is later.
  TimePoint last_receive_time = distant_past;
};

// The outputs of a link. These functions must not call back into it.
class LinkListener {
 public:
  virtual ~LinkListener() = default;

  // Queues a datagram of `size` bytes on `channel`. The link fills the result before its next call.
  virtual MutableByteView append_datagram(ChannelIndex channel, size_t size) = 0;
  // Together these two report every sequence number of a term once, in order.
  virtual void deliver_packet(SequenceNumber sequence, ByteView packet) = 0;
  virtual void skip_packets(SequenceRange range, LossReason reason) = 0;

  // A queued packet received its sequence number.
  virtual void handle_packet_numbered(SequenceNumber /*sequence*/, ByteView /*packet*/) {}
  // A packet was dropped before it had a sequence number.
  virtual void handle_packet_dropped(ByteView /*packet*/) {}
  // Agent only: the owner acknowledged `range` as delivered to the core, or as not delivered.
  virtual void handle_packets_acknowledged(SequenceRange /*range*/, bool /*is_delivered*/) {}
  // Owner only: returns whether the datagrams of `channel` return through its ingress server.
  [[nodiscard]] virtual bool is_relayed(ChannelIndex /*channel*/) const { return false; }
  // Owner only: returns whether one more copy of a receipt may be sent on a lossy channel.
  virtual bool try_acquire_receipt_copy() { return false; }
  // Agent only: `channel` gets no answers and should continue from a new source port.
  virtual void request_new_port(ChannelIndex /*channel*/) {}
  // Agent only: returns the result of encode_channel_report(), or nothing. Each owner receives the latest one.
  [[nodiscard]] virtual ByteView get_channel_report() const { return {}; }
};

struct TermParameters {
  BundleId bundle_id{};
  ServerId owner{};
  Term term;
  Key send_key{};
  Key receive_key{};
  // The first sequence number to deliver. Downstream numbers start at 0 in every term; upstream numbers continue
  // through the session. An owner whose gateway lost the position passes nothing. The link then delivers nothing that
  // the agent numbered before this term: its first output is skip_packets([agent's acknowledged_below, agent's next
  // sequence number at the start of the term), unconfirmed), even if that range is empty.
  std::optional<SequenceNumber> first_receive_sequence = 0;
};

struct ReceiveResult {
  // Set if the datagram was rejected; the link is then unchanged.
  std::optional<DropReason> drop_reason;
  // No datagram with a higher number has arrived on the channel, so the source address is the current one.
  bool is_newest = false;
  // The datagram answers a probe.
  bool is_answer = false;
  // The datagram completes a new version of the peer's document.
  bool has_new_document = false;
};

}  // namespace stackbond
