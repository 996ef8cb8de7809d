#pragma once

#include "multilink/channel_set.h"
#include "multilink/outgoing_datagram.h"
#include "multilink/packet_source.h"
#include "multilink/saturation_meter.h"
#include "multilink/scheduler.h"
#include "multilink/share_follower.h"

namespace stackbond {

// The datagrams that leave on one channel at one time.
struct ChannelBurst {
  Channel& channel;
  ChannelSender::Burst pacing;
  EncodedChannelHeader header;
};

// What a DataSender needs from its connection.
class DatagramOutput {
 public:
  virtual ~DatagramOutput() = default;
  // Writes the frames that every datagram starts with.
  virtual void write_common_frames(OutgoingDatagram& datagram) = 0;
  // Writes the state and the receipt that may join a datagram on a channel that is not slow.
  virtual void write_piggybacked_frames(OutgoingDatagram& datagram, TimePoint now) = 0;
  virtual ChannelBurst open_burst(Channel& channel, const ChannelSender::Burst& pacing) = 0;
  virtual void send_datagram(const ChannelBurst& burst, OutgoingDatagram& datagram) = 0;
  void send_single_datagram(Channel& channel, OutgoingDatagram& datagram, TimePoint now) {
    send_datagram(open_burst(channel, channel.sender.start_control_burst(now)), datagram);
  }
  // Returns whether the peer sends data so often that its receipts need no datagrams of their own.
  [[nodiscard]] virtual bool is_peer_dense(TimePoint now) const = 0;
};

// The sending direction of a link: it gives the packets of its PacketSource to the channels, by the schedule.
class DataSender {
 public:
  DataSender(PacketPool& pool, bool retains_packets, ChannelSet& channels, PacketSourceListener& listener,
             DatagramOutput& output)
      : channels_(channels),
        output_(output),
        source_(pool, retains_packets, listener),
        is_agent_(retains_packets),
        is_parity_accepted_(is_agent_) {}

  void set_options(const LinkOptions& options) { source_.get_queue().set_options(options); }
  void set_rationed_rate(uint32_t bytes_per_second) {
    rationed_rate_ = bytes_per_second;
    invalidate_schedule();
  }
  void set_parity_accepted(bool is_accepted) { is_parity_accepted_ = is_accepted; }
  // Makes every retained packet pending.
  void start_term(TimePoint now);
  // They apply under a fair share, unless the channels need a longer queue.
  void set_backlog_limits(std::optional<BacklogLimits> limits) { backlog_limits_ = limits; }
  // Call it when a channel is opened or changes its policy.
  void invalidate_schedule() { light_route_.reset(); }
  // A handover has paused the link, so a long queue is no sign of congestion for a while.
  void expect_backlog(TimePoint now);
  // Sends what the channels take now, and returns the next deadline.
  TimePoint send_data(TimePoint now);
  // Call it about once per second. `is_peer_silent` means that nothing has arrived since the last call.
  void run_maintenance(bool is_peer_silent, TimePoint now);

  // Makes a schedule from the channels' current state, and gives them their classes.
  Schedule update_schedule(TimePoint now, bool needs_steady_delay = false);
  // Returns the channels whose state the next send_data() will probably need.
  [[nodiscard]] ChannelMask get_candidate_channels() const {
    return light_route_ ? get_channel_bit(light_route_->index) : UINT8_MAX;
  }
  // Returns whether more is queued than the working channels need to stay busy.
  [[nodiscard]] bool is_saturated() const { return source_.get_queued_bytes() > queue_limits_.target_bytes / 2; }
  [[nodiscard]] TimePoint get_last_data_time() const { return last_data_time_; }
  [[nodiscard]] PacketSource& get_source() { return source_; }
  [[nodiscard]] const PacketSource& get_source() const { return source_; }

 private:
  // The outcome of a schedule whose first channel carried everything at once. While that continues, the link sends
  // without a new schedule, which would load the state of every channel.
  struct LightRoute {
    // Above this expected delay another channel may be faster.
    Duration max_delay{};
    QueueLimits queue_limits;
    ChannelIndex index = 0;
    bool has_real_time_flow = false;
    bool needs_steady_delay = false;
  };

  [[nodiscard]] Channel& get_channel(const Assignment& assignment) const {
    return *channels_.find_channel(assignment.channel.index);
  }
  [[nodiscard]] bool is_queue_drained() const { return !source_.has_head_data() && source_.get_queue().empty(); }
  // A repair takes the fastest channel, because every flow waits for it.
  [[nodiscard]] bool needs_steady_delay() const {
    const SendBuffer& buffer = source_.get_buffer();
    if (source_.has_skipped_packets()) return buffer.get_pending_bytes() == buffer.get_unsent_bytes();
    return source_.get_queue().has_timed_packet() && !buffer.has_pending();
  }
  [[nodiscard]] bool has_real_time_flow() const { return source_.get_queue().get_real_time_rate() > 0; }
  void sample_unused_channels(TimePoint now);
  // Returns whether a channel has begun a packet or may begin one.
  bool collect_work();
  TimePoint send_by_schedule(const Schedule& schedule, TimePoint now);
  // Returns whether that has drained the queue.
  bool send_on_light_route(TimePoint now);
  void set_light_route(const Schedule& schedule, bool has_steady_delay);
  PacketSource::Context prepare_queue(const ChannelSender& fastest, const QueueLimits& limits, TimePoint now);
  // Returns the time from which the channel may take further packets.
  [[nodiscard]] TimePoint get_start_time(const Assignment& assignment, const Schedule& schedule) const;
  void charge_overflow(const Schedule& schedule, size_t size, TimePoint now);
  // Gives up the partial packets that no channel of `schedule` would finish.
  void cancel_stranded_packets(const Schedule& schedule);
  bool has_data(const Channel& channel, Threshold threshold);
  void send_burst(Channel& channel, Threshold threshold, const PacketSource::Context& context);
  ReceiptMode select_receipt_mode(const ChannelBurst& burst, ReceiptMode longest_mode);
  void send_parity(const ChannelBurst& burst);
  void send_duplicates(Channel& channel, TimePoint now);
  void send_mtu_probes(Channel& channel, TimePoint now);

  ChannelSet& channels_;
  DatagramOutput& output_;
  PacketSource source_;
  bool is_agent_;
  bool is_parity_accepted_;
  // Ends with each maintenance, and with each change of the channels.
  std::optional<LightRoute> light_route_;
  ChannelClasses classes_;
  // See Connection::set_rationed_rate().
  uint32_t rationed_rate_ = 0;
  uint64_t sent_bytes_ = 0;
  TimePoint last_data_time_ = distant_past;
  TimePoint next_prompt_receipt_time_ = distant_past;
  // Since when no channel has been usable, and when the last long period of that ended.
  TimePoint outage_start_time_ = no_deadline;
  TimePoint outage_end_time_ = distant_past;
  // The latest maintenance that found the peer silent.
  TimePoint last_silence_time_ = distant_past;
  // Until then a long queue is the result of an outage, and no flow gets a congestion signal.
  TimePoint recovery_end_time_ = distant_past;
  QueueLimits queue_limits_;
  std::optional<BacklogLimits> backlog_limits_;
  TimePoint queue_limits_time_ = distant_past;
  SaturationMeter saturation_;
  // Limits the metered channels to what the others lack for the rate plan, while that plan causes the backlog.
  RateLimiter overflow_limiter_{20ms};
};

}  // namespace stackbond
