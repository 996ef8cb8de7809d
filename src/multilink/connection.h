#pragma once

#include <variant>

#include "multilink/attachment.h"
#include "multilink/data_receiver.h"
#include "multilink/data_sender.h"
#include "multilink/document_exchange.h"
#include "multilink/link.h"
#include "multilink/path_manager.h"
#include "multilink/peer_clock.h"
#include "multilink/state_timers.h"
#include "multilink/term_cipher.h"

namespace stackbond {

// What both ends of a bundle do alike. It opens and seals datagrams, passes their frames between the DataSender, the
// DataReceiver and the PathManager, and runs their timers. AgentLink and OwnerLink add the frames of their roles.
class Connection : protected ReassemblerListener,
                   private PacketSourceListener,
                   protected SentLogListener,
                   private DatagramOutput {
 public:
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() override = default;

  // Numbers packets at no more than this rate, so the excess waits in the flow queue. 0 removes the limit.
  void set_rate_limit(uint32_t kilobits_per_second);
  // While only rationed channels work, the flows that are not real-time share this rate. With 0 they get nothing.
  void set_rationed_rate(uint32_t bytes_per_second);
  [[nodiscard]] bool is_owner_late() const { return is_owner_late_; }
  void set_channel_transport(ChannelIndex index, ChannelTransport transport, TimePoint now);
  // The channel has a new TCP connection, whose handshake has shown that the path works. Ends its stall.
  void resume_channel(ChannelIndex index, TimePoint now);
  // Queues an IP packet of 1 to max_packet_size bytes. Before the first term, packets are only queued.
  virtual void enqueue_packet(ByteView packet, TimePoint now);
  // Sends the peer of the current term up to max_document_size bytes, in place of any earlier document.
  void send_document(Bytes document);
  [[nodiscard]] bool has_unconfirmed_document() const { return has_unconfirmed_document_; }
  // Untrusted. It is empty until ReceiveResult::has_new_document.
  [[nodiscard]] ByteView get_peer_document() const { return documents_.get_peer_document(); }

  // `datagram` is a whole data datagram, and `header` is its parsed header, which matches the current term.
  // No receipt confirms one that `is_oversized`, so the peer lowers its size. Its packets are delivered nonetheless.
  // `queue_delay` is the time for which it has waited since it left its channel.
  ReceiveResult handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now,
                                bool is_oversized = false, Duration queue_delay = {});
  // Returns why handle_datagram() would reject the datagram as forged or replayed. Changes nothing.
  [[nodiscard]] std::optional<DropReason> verify_datagram(const ChannelHeader& header, ByteView datagram) const;

  // Runs expired timers, sends what may be sent and returns the next deadline, which is after `now`.
  TimePoint poll(TimePoint now) {
    if (now >= deadline_) deadline_ = std::max(run_timers_and_send(now), now + 1us);
    return deadline_;
  }
  // Returns the time before which poll() has nothing to do.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  // Starts to load one level of the state that `access` needs into the cache (see PrefetchPipeline).
  void prefetch_state(LinkAccess access, int level) const;
  // Belongs to level 1 of LinkAccess::receive, for a datagram of `size` bytes.
  void prefetch_for_datagram(ChannelIndex index, size_t size) const;

  void add_queue_drops(uint64_t count) { queue_dropped_count_ += count; }
  [[nodiscard]] uint64_t get_queue_dropped_count() const { return queue_dropped_count_; }
  // The size of the packets that wait for a sequence number.
  [[nodiscard]] size_t get_queued_bytes() const { return sender_.get_source().get_queued_bytes(); }
  [[nodiscard]] TimePoint get_last_receive_time() const { return receiver_.get_last_receive_time(); }
  [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex index) const;

 protected:
  static constexpr Duration maintenance_interval = 1s;

  // The properties of a role that need no code.
  struct RoleTraits {
    // Only SendBuffer::release_below() frees a sent packet.
    bool retains_packets = false;
    size_t min_datagram_size = 0;
  };

  // `paths` is a member of the derived class, and is not used before its construction.
  Connection(RoleTraits traits, const LinkOptions& options, PacketPool& pool, LinkListener& listener,
             PathManager& paths, TimePoint now);

  // Returns whether a datagram with `frames` is valid in the role's current state.
  [[nodiscard]] virtual bool accepts_frames(const Frames& /*frames*/) const { return true; }
  // Applies the frames that only this role receives.
  virtual void apply_role_frames(const Frames& frames, TimePoint now) = 0;
  // Writes the frames that the role repeats in every datagram.
  virtual void write_repeated_frames(OutgoingDatagram& /*datagram*/) {}
  // Writes the role's part of `items`, a set of StateItem bits.
  virtual void write_state_items(uint8_t items, ByteWriter& writer) = 0;
  // Marks the state items whose value differs from the one that was last written.
  virtual void mark_changed_state(TimePoint now);
  // Runs about once per maintenance_interval.
  virtual void run_maintenance(TimePoint now);
  // Returns whether write_repeated_frames() writes anything.
  [[nodiscard]] virtual bool has_repeated_frames() const { return false; }
  // Returns whether a channel that this end hears of for the first time counts as one of the agent's.
  [[nodiscard]] virtual bool is_new_channel_configured() const = 0;
  // Sends the probe, the answer or the null datagram that is due on `channel`.
  virtual void send_channel_control(Channel& channel, TimePoint now);

  void deliver_packet(SequenceNumber sequence, ByteView packet) override { listener_.deliver_packet(sequence, packet); }
  void skip_packets(SequenceRange range, LossReason reason) override { listener_.skip_packets(range, reason); }
  void confirm_state(uint8_t state_items, TimePoint send_time) override;
  void repair_state(uint8_t state_items) override {
    state_timers_.mark_lost(state_items & ~(get_item_bit(StateItem::attachment) | get_item_bit(StateItem::document)));
  }

  void start_term(const TermParameters& parameters, TimePoint now);
  [[nodiscard]] bool has_term() const { return cipher_.has_value(); }
  // Makes the next poll() run.
  void request_poll() { deadline_ = distant_past; }
  void mark_state_changed(StateItem item, TimePoint now);
  // Creates the channel if it is new, and wakes it.
  Channel& get_channel(ChannelIndex index, TimePoint now);
  // Returns false if the channel was open already.
  bool set_channel_open(Channel& channel);
  // Takes the fastest channel's reverse delay as that of the receipts, until one has been measured.
  void assume_return_delay();
  // Returns whether a receipt has related the peer's clock to this one in the current term.
  [[nodiscard]] bool is_peer_clock_set() const { return newest_peer_time_ != distant_past; }
  void send_receipt_copies(Channel& channel, OutgoingDatagram& datagram, TimePoint now);
  // Sends the receipt, the state and the probe request if one of them is due, and returns their next deadline.
  TimePoint send_link_control(TimePoint now);
  // Sends the attachment in a datagram of its own, if the peer lacks it and a channel is usable. Returns whether it
  // did.
  bool send_attachment(TimePoint now);
  [[nodiscard]] SettingsFrame make_settings(const HintsFrame& hints) const;
  void set_options(const LinkOptions& options);
  // Sets DatagramFlags::batch_level of the following datagrams.
  void announce_batch_level(uint8_t level) { announced_batch_level_ = level; }
  // See OwnerLoad::is_late.
  void apply_owner_lateness(bool is_late);

  [[nodiscard]] const LinkOptions& get_options() const { return options_; }
  [[nodiscard]] LinkListener& get_listener() const { return listener_; }
  [[nodiscard]] StateTimers& get_state_timers() { return state_timers_; }
  [[nodiscard]] AttachmentExchange& get_attachments() { return attachments_; }
  [[nodiscard]] const AttachmentExchange& get_attachments() const { return attachments_; }
  [[nodiscard]] ChannelSet& get_channels() { return channels_; }
  [[nodiscard]] const ChannelSet& get_channels() const { return channels_; }
  [[nodiscard]] DataSender& get_sender() { return sender_; }
  [[nodiscard]] const DataSender& get_sender() const { return sender_; }
  [[nodiscard]] DataReceiver& get_receiver() { return receiver_; }
  [[nodiscard]] const DataReceiver& get_receiver() const { return receiver_; }

 private:
  void handle_packet_numbered(SequenceNumber sequence, ByteView packet) override {
    listener_.handle_packet_numbered(sequence, packet);
  }
  void handle_packet_dropped(ByteView packet) override;
  void write_common_frames(OutgoingDatagram& datagram) override;
  void write_piggybacked_frames(OutgoingDatagram& datagram, TimePoint now) override;
  ChannelBurst open_burst(Channel& channel, const ChannelSender::Burst& pacing) override;
  void send_datagram(const ChannelBurst& burst, OutgoingDatagram& datagram) override;
  [[nodiscard]] bool is_peer_dense(TimePoint now) const override { return receiver_.is_peer_dense(now); }

  // Returns the datagram's number and fills `frames`, which then points into `plaintext`.
  std::variant<uint64_t, DropReason> open_datagram(const ChannelHeader& header, ByteView datagram,
                                                   PlaintextBuffer& plaintext, Frames& frames) const;
  // Returns whether the receipt settles a datagram.
  bool apply_receipt(Channel& channel, const ReceiptFrame& receipt, DatagramFlags flags, TimePoint now);
  TimePoint run_timers_and_send(TimePoint now);
  void expire_datagrams(TimePoint now);
  TimePoint schedule_floor(TimePoint now);
  [[nodiscard]] TimePoint get_channel_deadline(const Channel& channel) const;
  [[nodiscard]] TimePoint get_link_control_deadline() const {
    return std::min(receiver_.get_receipt_deadline(), state_timers_.get_deadline());
  }
  [[nodiscard]] bool may_skip_control_schedule(TimePoint now) const {
    return sender_.get_source().get_queue().get_batch_level(now) > 0 && receiver_.has_sole_channel();
  }
  // Returns the only channel on which the peer sends data, if it may carry the receipts without a schedule, or null.
  [[nodiscard]] Channel* find_sole_data_channel(TimePoint now) const;
  Channel* select_control_channel(TimePoint now);
  void send_document_part(TimePoint now);
  void prefetch_for_poll(int level) const;
  void prefetch_for_link_control() const;
  void prefetch_for_receipt(int level) const;
  void write_state(OutgoingDatagram& datagram, TimePoint now);

  // Before this time poll() has nothing to do. Inputs lower it.
  TimePoint deadline_ = distant_past;
  // These two spare each poll a read of `documents_`.
  bool has_unconfirmed_document_ = false;
  bool is_document_part_due_ = false;
  uint8_t announced_batch_level_ = 0;
  bool is_owner_late_ = false;
  StateTimers state_timers_;
  LinkListener& listener_;
  PathManager& paths_;
  DataSender sender_;
  DataReceiver receiver_;
  ChannelSet channels_;
  std::optional<TermCipher> cipher_;
  // The delay of the channels on which the peer sends its regular receipts.
  DelayEstimator return_delay_;
  PeerClock peer_clock_;
  TimePoint newest_peer_time_ = distant_past;
  TimePoint next_floor_time_ = distant_past;
  TimePoint next_maintenance_time_;
  uint64_t announced_payload_floor_ = 0;
  uint64_t queue_dropped_count_ = 0;
  size_t min_datagram_size_;
  LinkOptions options_;
  bool uses_second_control_channel_ = false;
  AttachmentExchange attachments_;
  DocumentExchange documents_;
};

}  // namespace stackbond
