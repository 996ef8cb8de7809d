#pragma once

#include "multilink/agent_path_manager.h"
#include "multilink/connection.h"
#include "multilink/uncounted_packets.h"

namespace stackbond {

// The site's end of a bundle, for one session. It keeps each upstream packet until the owner has acknowledged it, and
// tells each owner its settings and counters.
class AgentLink final : public Connection {
 public:
  AgentLink(const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now);

  // A later call delivers the complete packets of the previous term, reports its gaps as skip_packets(owner_failure)
  // without counting them in the SiteReport, and resends every unacknowledged packet.
  void start_term(const TermParameters& parameters, TimePoint now);
  void enqueue_packet(ByteView packet, TimePoint now) override;
  // The link joins an open channel by probing.
  void open_channel(ChannelIndex index, ChannelPolicy policy, TimePoint now);
  void close_channel(ChannelIndex index, TimePoint now);
  // These two take effect at both ends, and lose no packet. The owner takes `rationed` for `backup`, unless it is told
  // of it with OwnerLink::set_rationed_channels().
  void set_channel_policy(ChannelIndex index, ChannelPolicy policy, TimePoint now);
  void set_link_options(const LinkOptions& options, TimePoint now);
  // Probes the channel in the next poll().
  void request_probe(ChannelIndex index);
  // When a channel first timed out after the owner's latest receipt of a new datagram on any channel, in this term. It
  // is no_deadline if none has.
  [[nodiscard]] TimePoint get_stall_start_time() const { return path_manager_.get_stall_start_time(); }
  // Returns whether the owner has acknowledged every packet, and has been sent the number of dropped ones.
  [[nodiscard]] bool is_settled() const {
    return get_queued_bytes() == 0 && get_sender().get_source().get_buffer().get_range().size() == 0 &&
           get_queue_dropped_count() == announced_report_.queue_dropped_count;
  }
  // Call it at the start of the session, with the result of the previous one's finish_session().
  void set_uncounted_packets(const UncountedPackets& packets) {
    uncounted_packets_ = packets;
    add_queue_drops(std::exchange(uncounted_packets_.drop_count, 0));
  }
  // Drops the queued packets.
  UncountedPackets finish_session();
  // Returns nothing until the owner of this term has sent one.
  [[nodiscard]] std::optional<OutagePolicy> get_outage_policy() const;
  // Extends that of Connection, for a datagram on the channel of the previous one.
  void prefetch_state(LinkAccess access, int level) const {
    Connection::prefetch_state(access, level);
    if (access == LinkAccess::receive && level == 1)
      prefetch_for_datagram(get_receiver().get_last_channel(), max_packet_size);
  }

 private:
  // What the owner of the current term knows about the settings.
  //   unknown     They are repeated in every datagram.
  //   resumed     The same, together with the channels' byte counters from earlier terms.
  //   confirmed   A datagram with their latest version has arrived.
  enum class SettingsState : uint8_t { unknown, resumed, confirmed };

  void apply_role_frames(const Frames& frames, TimePoint now) override;
  void write_repeated_frames(OutgoingDatagram& datagram) override;
  [[nodiscard]] bool has_repeated_frames() const override { return settings_state_ != SettingsState::confirmed; }
  void write_state_items(uint8_t items, ByteWriter& writer) override;
  void mark_changed_state(TimePoint now) override;
  void run_maintenance(TimePoint now) override;
  [[nodiscard]] bool is_new_channel_configured() const override { return false; }
  void deliver_packet(SequenceNumber sequence, ByteView packet) override;
  void skip_packets(SequenceRange range, LossReason reason) override;
  void confirm_state(uint8_t state_items, TimePoint send_time) override;
  void repair_state(uint8_t state_items) override;

  void apply_rate_plan();
  void apply_fair_share();
  void apply_count_mark();
  void change_settings(TimePoint now);
  void apply_acknowledgement(const AcknowledgementFrame& acknowledgement);
  [[nodiscard]] SiteReport make_report() const;

  AgentPathManager path_manager_;
  SettingsState settings_state_ = SettingsState::unknown;
  // All counters but queue_dropped_count.
  SiteReport report_;
  SiteReport announced_report_;
  SiteTotals totals_;
  bool has_unsent_totals_ = false;
  uint64_t settings_version_ = 0;
  TimePoint settings_change_time_;
  // The rate limit of the previous term applies until the owner's attachment arrives, or until this time.
  TimePoint rate_plan_expiry_time_ = no_deadline;
  ShareFollower share_follower_;
  Term term_;
  // The packets that were unacknowledged when the term began.
  SequenceRange retained_;
  // What the latest owner has measured.
  HintsFrame hints_;
  // Of the earlier sessions.
  UncountedPackets uncounted_packets_;
};

}  // namespace stackbond
