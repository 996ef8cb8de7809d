#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/time.h"
#include "crypto/keys.h"
#include "multilink/link_options.h"
#include "multilink/packet_pool.h"
#include "wire/channel_header.h"
#include "wire/reasons.h"
#include "wire/site_report.h"

namespace stackbond {

enum class LinkRole { agent, owner };

// The kinds of calls of a Link, by the state that they touch.
enum class LinkAccess : uint8_t { enqueue, acknowledge, poll, receive };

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
  // Of about the last 128 datagrams sent.
  double loss_fraction = 0;
  // Like sent_bytes and received_bytes, but only what this Link has counted itself.
  uint64_t own_sent_bytes = 0;
  uint64_t own_received_bytes = 0;
  // A receipt on any channel shows that the peer takes this channel's datagrams in this term.
  bool is_confirmed = false;
};

// The outputs of a Link. These functions must not call back into it.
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
  // Agent only: `channel` gets no answers and should continue from a new source port.
  virtual void request_new_port(ChannelIndex /*channel*/) {}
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
};

// One end of a bundle: queueing, scheduling, congestion control, repair, encryption and reassembly. An owner creates
// one per term. An agent creates one per session and calls start_term() for each term.
class Link {
 public:
  Link(LinkRole role, const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link();

  // Until the first call, packets are only queued. At an agent, a later call delivers the complete packets of the
  // previous term, reports its gaps as skip_packets(owner_failure) without counting them in the SiteReport, and resends
  // every unacknowledged packet.
  void start_term(const TermParameters& parameters, TimePoint now);

  // Allows sending on `channel`. An agent opens each configured channel, and the link then joins it by probing. An
  // owner opens a channel once it has an address for it, and takes the policy from the agent.
  void open_channel(ChannelIndex channel, ChannelPolicy policy, TimePoint now);
  void close_channel(ChannelIndex channel, TimePoint now);
  // An agent probes `channel` in its next poll(). An owner asks the agent to do so, which would otherwise notice the
  // channel's failure only when it next uses it.
  void request_probe(ChannelIndex channel);

  // Numbers packets at no more than this rate, so the excess waits in the flow queue. 0 removes the limit.
  void set_rate_limit(uint32_t kilobits_per_second);

  // Queues an IP packet of 1 to max_packet_size bytes.
  void enqueue_packet(ByteView packet, TimePoint now);

  // `datagram` is a whole data datagram, and `header` is its parsed header, which matches the current term.
  ReceiveResult handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now);
  // Returns why handle_datagram() would reject the datagram as forged or replayed. Changes nothing.
  [[nodiscard]] std::optional<DropReason> verify_datagram(const ChannelHeader& header, ByteView datagram) const;

  // Owner only: the gateway has settled every upstream packet below `settled_below`. `undelivered` lists, in order, all
  // ranges that did not reach the core and that the agent may not have seen. The link acknowledges nothing beyond this.
  void acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered, TimePoint now);

  // Owner only, for a handover. start_flush() takes the packets that have no sequence number out of the link, in the
  // order of each flow and with their enqueue times, and asks for the receipts of the others. is_flushed() tells when
  // the agent has them all.
  void start_flush(const std::function<void(ByteView, TimePoint)>& handle_queued_packet);
  [[nodiscard]] bool is_flushed() const;
  // Returns the agent's settings and the measurements of the channels. With them, the link of the next term sends
  // before it has heard from the agent. import_settings() follows start_term(), and ignores malformed settings.
  [[nodiscard]] Bytes export_settings() const;
  void import_settings(ByteView settings, TimePoint now);

  // Runs expired timers, sends what may be sent and returns the next deadline, which is after `now`.
  TimePoint poll(TimePoint now);
  // Returns the time before which poll() has nothing to do.
  [[nodiscard]] TimePoint get_deadline() const;
  // Starts to load one level of the state that `access` needs into the cache (see PrefetchPipeline).
  void prefetch_state(LinkAccess access, int level) const;
  static constexpr int prefetch_level_count = 4;

  // Owner only: the agent's latest report in this term. It becomes exact within a second after traffic stops.
  [[nodiscard]] std::optional<SiteReport> get_site_report() const;
  [[nodiscard]] uint64_t get_queue_dropped_count() const;
  // The size of the packets that wait for a sequence number.
  [[nodiscard]] size_t get_queued_bytes() const;
  // The arrival of the latest authentic datagram, or the latest start of a term or construction if that is later.
  [[nodiscard]] TimePoint get_last_receive_time() const;
  // Agent only: when a channel first timed out after the owner's latest receipt of a new datagram on any channel, in
  // this term. It is no_deadline if none has.
  [[nodiscard]] TimePoint get_stall_start_time() const;
  [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex channel) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond
