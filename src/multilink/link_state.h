#pragma once

// The inside of a Link. link.cpp has its life cycle, link_receive.cpp its inputs, link_send.cpp its datagrams and
// link_liveness.cpp its timeouts, probes and keepalives.

#include <vector>

#include "crypto/aead.h"
#include "multilink/channel_set.h"
#include "multilink/link.h"
#include "multilink/packet_source.h"
#include "multilink/peer_clock.h"
#include "multilink/reassembler.h"
#include "multilink/scheduler.h"
#include "multilink/state_timers.h"

namespace stackbond {

inline constexpr size_t datagram_overhead = channel_header_size + aead_tag_size;
// A peer that sends data at least this often needs no separate datagram for a receipt in normal mode.
inline constexpr Duration max_dense_gap = 12ms;
using PlaintextBuffer = std::array<uint8_t, max_channel_datagram_size - datagram_overhead>;

// A datagram under construction.
class OutgoingDatagram {
 public:
  // `max_size` includes the header and the authentication tag.
  explicit OutgoingDatagram(size_t max_size) : writer(MutableByteView(buffer_).first(max_size - datagram_overhead)) {
    writer.write(encode_flags({}));
  }
  OutgoingDatagram(const OutgoingDatagram&) = delete;
  OutgoingDatagram& operator=(const OutgoingDatagram&) = delete;
  ~OutgoingDatagram() = default;

  [[nodiscard]] size_t size() const { return writer.size() + datagram_overhead; }
  [[nodiscard]] bool empty() const { return writer.size() == 1; }
  void pad_to(size_t min_size) { write_padding(min_size - std::min(min_size, size()), writer); }
  void request_receipt(ReceiptMode mode) { flags.receipt_mode = std::max(flags.receipt_mode, mode); }

 private:
  PlaintextBuffer buffer_;

 public:
  ByteWriter writer;
  DatagramFlags flags;
  PieceList pieces;
  uint8_t state_items = 0;
  bool is_mtu_probe = false;
};

class Link::State final : private ReassemblerListener, private PacketSourceListener, private SentLogListener {
 public:
  State(LinkRole role, const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now);

  void start_term(const TermParameters& parameters, TimePoint now);
  void open_channel(ChannelIndex index, ChannelPolicy policy, TimePoint now);
  void close_channel(ChannelIndex index, TimePoint now);
  void request_probe(ChannelIndex index);
  void set_rate_limit(uint32_t kilobits_per_second) {
    source_.set_rate_limit(kilobits_per_second);
    deadline_ = distant_past;
  }
  void enqueue_packet(ByteView packet, TimePoint now);
  ReceiveResult handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now);
  [[nodiscard]] std::optional<DropReason> verify_datagram(const ChannelHeader& header, ByteView datagram) const;
  void acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered, TimePoint now);
  TimePoint poll(TimePoint now);

  // link_handover.cpp
  void start_flush(const std::function<void(ByteView, TimePoint)>& handle_queued_packet);
  bool is_flushed();
  [[nodiscard]] Bytes export_settings() const;
  void import_settings(ByteView settings, TimePoint now);
  void expect_backlog(TimePoint now);

  [[nodiscard]] std::optional<SiteReport> get_site_report() const { return term_ ? term_->peer_report : std::nullopt; }
  [[nodiscard]] uint64_t get_queue_dropped_count() const { return report_.queue_dropped_count; }
  [[nodiscard]] size_t get_queued_bytes() const { return source_.get_queued_bytes(); }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] TimePoint get_stall_start_time() const { return stall_start_time_; }
  [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex index) const;
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  void prefetch_state(LinkAccess access, int level) const;

 private:
  // Everything that starts afresh with each term.
  struct TermState {
    explicit TermState(const TermParameters& parameters);

    ChannelHeader header;
    Aead send_aead;
    Aead receive_aead;
    PeerClock peer_clock;
    StateTimers state_timers;
    TimePoint newest_peer_time = distant_past;
    TimePoint receipt_deadline = no_deadline;
    TimePoint last_receipt_time = distant_past;
    TimePoint next_floor_time = distant_past;
    uint32_t unreceipted_count = 0;
    SequenceNumber highest_received_floor = 0;
    uint64_t announced_payload_floor = 0;
    // The version of the agent's settings that is in effect. It is 0 at an owner that has none.
    uint64_t settings_version = 0;
    bool has_receive_position = false;

    // Agent only.
    SequenceRange retained;
    TimePoint settings_change_time;
    bool are_settings_confirmed = false;
    // An earlier term has used the channels, and the owner has not confirmed their byte counters.
    bool has_unconfirmed_usage = false;

    // Owner only.
    std::optional<SiteReport> peer_report;
    SequenceNumber settled_below = 0;
    std::vector<SequenceRange> undelivered;
    ChannelMask probe_request = 0;
    bool has_repeated_measurements = false;
  };

  // The outcome of a schedule whose first channel carried everything at once. While that continues, the link sends
  // without a new schedule, which would load the state of every channel.
  struct LightRoute {
    Channel* channel = nullptr;
    // Above this expected delay another channel may be faster.
    Duration max_delay{};
    QueueLimits queue_limits;
    bool prefers_steady_channels = false;
  };

  // link.cpp
  void deliver_packet(SequenceNumber sequence, ByteView packet) override;
  void skip_packets(SequenceRange range, LossReason reason) override;
  void handle_packet_numbered(SequenceNumber sequence, ByteView packet) override;
  void handle_packet_dropped(ByteView packet) override;
  void confirm_piece(const Piece& piece) override { source_.get_buffer().confirm_piece(piece); }
  void repair_piece(const Piece& piece) override { source_.get_buffer().repair_piece(piece); }
  void confirm_state(uint8_t state_items, TimePoint send_time) override;
  void repair_state(uint8_t state_items) override;
  [[nodiscard]] bool is_agent() const { return role_ == LinkRole::agent; }
  // Creates the channel if it is new, and wakes it.
  Channel& get_channel(ChannelIndex index, TimePoint now);
  TimePoint run_timers_and_send(TimePoint now);
  void change_settings(TimePoint now);
  void assume_return_delay();
  void mark_changed_state(TimePoint now);
  void run_maintenance(TimePoint now);
  void update_hints(TimePoint now);
  void repeat_first_measurements(TimePoint now);
  void mark_dormant_channels(TimePoint now);

  // link_receive.cpp
  // Returns the datagram's number and fills `frames`, which then points into `plaintext`.
  std::variant<uint64_t, DropReason> open_datagram(const ChannelHeader& header, ByteView datagram,
                                                   PlaintextBuffer& plaintext, Frames& frames) const;
  void apply_control_frames(Channel& channel, const Frames& frames, TimePoint now);
  bool apply_data_frames(const Frames& frames, TimePoint now);
  void apply_settings(const SettingsFrame& settings, TimePoint now);
  void apply_usage(const UsageFrame& usage);
  void apply_receipt(Channel& channel, const ReceiptFrame& receipt, DatagramFlags flags, TimePoint now);
  void apply_acknowledgement(const AcknowledgementFrame& acknowledgement);
  void apply_report(const SiteReport& report, TimePoint now);
  void schedule_receipt(const Channel& channel, ReceiptMode mode, bool has_new_gap, TimePoint now);
  // Returns the next time at which a gap may be skipped.
  TimePoint skip_gaps(TimePoint now);

  // link_send.cpp. The functions that return a time return their next deadline.
  TimePoint send_data(TimePoint now);
  Schedule schedule_channels(TimePoint now);
  [[nodiscard]] bool is_queue_drained() const;
  // Returns whether that has drained the queue.
  bool send_on_light_route(TimePoint now);
  void set_light_route(const Schedule& schedule);
  PacketSource::Context prepare_queue(const ChannelSender& fastest, const QueueLimits& limits, TimePoint now);
  bool has_data(const Assignment& assignment);
  void send_burst(const Assignment& assignment, const PacketSource::Context& context);
  bool send_data_datagram(const Assignment& assignment, const PacketSource::Context& context);
  ReceiptMode select_receipt_mode(Channel& channel, TimePoint now);
  void send_duplicates(const Schedule& schedule, const Channel& first_channel, TimePoint now);
  void send_mtu_probes(Channel& channel, TimePoint now);
  void send_channel_control(Channel& channel, TimePoint now);
  TimePoint send_link_control(TimePoint now);
  Channel* select_control_channel(TimePoint now);
  void write_common_frames(OutgoingDatagram& datagram);
  void write_state(OutgoingDatagram& datagram, TimePoint now);
  void write_receipt(OutgoingDatagram& datagram, TimePoint now);
  [[nodiscard]] UsageFrame make_usage() const;
  [[nodiscard]] SettingsFrame make_settings() const;
  [[nodiscard]] AcknowledgementFrame make_acknowledgement() const;
  void send_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now);

  // link_liveness.cpp
  void expire_datagrams(TimePoint now);
  TimePoint schedule_keepalive(TimePoint now);
  TimePoint schedule_floor(TimePoint now);
  void schedule_agent_probe(Channel& channel, TimePoint now);
  void schedule_owner_probe(Channel& channel, TimePoint now);
  [[nodiscard]] TimePoint get_channel_deadline(const Channel& channel) const;

  // Before this time poll() has nothing to do. Inputs lower it.
  TimePoint deadline_ = distant_past;
  LinkRole role_;
  LinkOptions options_;
  LinkListener& listener_;
  PacketSource source_;
  Reassembler reassembler_;
  // The delay of the channels on which the peer sends its regular receipts.
  DelayEstimator return_delay_;
  ChannelSet channels_;
  // Ends with each maintenance, and with each change of the channels.
  std::optional<LightRoute> light_route_;
  std::optional<TermState> term_;
  // An owner uses only queue_dropped_count.
  SiteReport report_;
  SiteReport announced_report_;
  // At an owner what it has announced, and at an agent what it has received.
  HintsFrame hints_;
  TimePoint last_receive_time_;
  TimePoint stall_start_time_ = no_deadline;
  TimePoint last_data_receive_time_ = distant_past;
  // Since when data has arrived without a pause.
  TimePoint dense_receive_start_time_ = distant_past;
  TimePoint last_data_send_time_ = distant_past;
  // Since when no channel has been usable, and when the last long period of that ended.
  TimePoint outage_start_time_ = no_deadline;
  TimePoint outage_end_time_ = distant_past;
  // The latest maintenance that found the peer silent.
  TimePoint last_silence_time_ = distant_past;
  // Until then a long queue is the result of an outage, and no flow gets a congestion signal.
  TimePoint recovery_end_time_ = distant_past;
  QueueLimits queue_limits_;
  TimePoint queue_limits_time_ = distant_past;
  TimePoint next_maintenance_time_;
  ChannelIndex last_receive_channel_ = 0;
  // Agent: nothing arrives on any channel, so all of them are probed.
  bool is_searching_ = false;
  // Agent: no datagram has arrived since the last keepalive.
  bool has_open_keepalive_ = false;
  bool uses_second_control_channel_ = false;
};

}  // namespace stackbond
