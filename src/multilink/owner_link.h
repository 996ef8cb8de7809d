#pragma once

#include <functional>
#include <vector>

#include "multilink/connection.h"
#include "multilink/owner_path_manager.h"
#include "wire/count_mark.h"

namespace stackbond {

// The owner's end of a bundle, for one term. It takes its settings from the agent, and acknowledges upstream packets
// once the gateway has settled them.
class OwnerLink final : public Connection {
 public:
  OwnerLink(const LinkOptions& options, const TermParameters& parameters, PacketPool& pool, LinkListener& listener,
            TimePoint now);

  // Allows sending on a channel whose address is known.
  void open_channel(ChannelIndex index, TimePoint now) { set_channel_open(get_channel(index, now)); }
  void limit_datagram_size(ChannelIndex index, size_t size, TimePoint now) {
    get_channel(index, now).sender.get_mtu_prober().set_size_limit(size);
  }
  [[nodiscard]] SequenceNumber get_received_end() { return get_receiver().get_reassembler().get_end_sequence(); }
  // Asks the agent to probe a channel whose failure it would otherwise notice only when it next uses it.
  void request_probe(ChannelIndex index);
  // Lengthens the batches of both directions. See BatchTimer.
  void set_batch_level(uint8_t level);
  // Call it before a poll, which tells the agent.
  void announce_load(OwnerLoad load, TimePoint now);
  // Tells the agent the rate at which its packets are policed (0 means no limit) and, within about a second, the outage
  // policy.
  void announce_policies(uint32_t kilobits_per_second, std::optional<OutagePolicy> outage_policy, TimePoint now);
  // The next announce_policies() includes it.
  void set_count_mark(CountMark mark) { count_mark_ = mark; }
  // Those of `channels` that the agent's settings list as backup are rationed.
  void set_rationed_channels(ChannelMask channels);

  // Limits the downstream packets, and the preloaded ones that are dropped. 0 removes the limit.
  void set_plan_rate(uint32_t kilobits_per_second) {
    set_rate_limit(kilobits_per_second);
    get_sender().get_source().get_budgets().preloads.set_plan_rate(kilobits_per_second, get_preloaded_bytes());
  }
  // The repairs count against this many packets per second. 0 removes the limit.
  void set_fair_share(uint32_t packet_rate) {
    get_sender().get_source().get_budgets().repairs.set_fair_share(packet_rate);
  }
  // Call it before set_plan_rate(), with the previous term's get_final_budgets().
  void inherit_budgets(const SendBudgets& budgets, TimePoint now) {
    get_sender().get_source().inherit_budgets(budgets, now);
  }
  // A site can read a preloaded packet that never gets a sequence number. These are the bytes of the dropped ones, and
  // of those that are still queued.
  [[nodiscard]] uint64_t get_dropped_preload_bytes() const {
    return get_sender().get_source().get_queue().get_dropped_preload_bytes();
  }
  [[nodiscard]] size_t get_preloaded_bytes() const { return get_sender().get_source().get_preloaded_bytes(); }
  [[nodiscard]] SendBudgets get_final_budgets() const { return get_sender().get_source().get_final_budgets(); }

  // In a term without a `first_receive_sequence`, a failed gateway may have written the *uncertain* packets that the
  // site retains at the start. The link skips those below `bound`. Until `deadline` it delivers nothing, because a
  // later call may lower the bound.
  void set_write_bound(std::optional<SequenceNumber> bound, TimePoint deadline) {
    write_bound_ = bound.value_or(UINT64_MAX);
    write_bound_deadline_ = deadline;
  }
  // The next poll_uncertain_packets() waits for nothing.
  void stop_awaiting_bounds() {
    write_bound_deadline_ = distant_past;
    is_awaiting_term_starts_ = false;
  }
  // No gateway has written a packet in these earlier terms or since, so the start of each at the site is a bound too.
  // Call it before the first datagram.
  void set_unwritten_terms(std::vector<Term> terms) { unwritten_terms_ = std::move(terms); }
  // Call it before poll(). Returns when to call it again.
  TimePoint poll_uncertain_packets(TimePoint now) {
    return uncertain_range_ ? skip_uncertain_packets(now) : no_deadline;
  }
  // Requires that poll_uncertain_packets() has returned that deadline.
  [[nodiscard]] SequenceNumber get_uncertain_end() const { return uncertain_range_->end; }

  // The gateway has settled every upstream packet below `settled_below`. `undelivered` lists, in order, all ranges that
  // did not reach the core and that the agent may not have seen. The link acknowledges nothing beyond this.
  void acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered, TimePoint now);
  // The agent's latest report. It becomes exact within a second after traffic stops.
  [[nodiscard]] const std::optional<SiteReport>& get_site_report() const { return site_report_; }
  [[nodiscard]] const SiteTotals& get_site_totals() const { return site_totals_; }
  // Untrusted. It is empty until they have arrived.
  [[nodiscard]] const TermStarts& get_term_starts() const { return term_starts_; }
  // Returns whether the site has occupied more than its guaranteed memory for seconds, with data that cannot be
  // delivered. A new term frees it, and the agent then sends again what it still has.
  [[nodiscard]] bool has_expired_data() const { return has_expired_data_; }
  // The input of parse_channel_report(). It is empty until the agent has sent one.
  [[nodiscard]] ByteView get_channel_report() const { return get_attachments().get_peer_value(); }
  // Untrusted. It is empty until the first channel report, and for an agent before release 0.4.0.
  [[nodiscard]] ByteView get_agent_version() const { return get_attachments().get_peer_agent_version(); }

  // For a handover. start_flush() takes the packets that have no sequence number out of the link, in the order of each
  // flow and with their enqueue times, and asks for the receipts of the others. is_flushed() tells when the agent has
  // them all.
  void start_flush(const std::function<void(ByteView, TimePoint)>& handle_queued_packet);
  [[nodiscard]] bool is_flushed() const;
  // Returns the agent's settings and the measurements of the channels. With them, the link of the next term sends
  // before it has heard from the agent. import_settings() ignores malformed settings.
  [[nodiscard]] Bytes export_settings() const;
  void import_settings(ByteView settings, TimePoint now);

  void prefetch_role_state() const { prefetch_range(&path_manager_, &hints_); }

 private:
  // An agent repeats its settings in every datagram until the owner has confirmed them.
  [[nodiscard]] bool accepts_frames(const Frames& frames) const override {
    return has_receive_position_ || frames.settings;
  }
  void apply_role_frames(const Frames& frames, TimePoint now) override;
  void write_state_items(uint8_t items, ByteWriter& writer) override;
  void mark_changed_state(TimePoint now) override;
  void run_maintenance(TimePoint now) override;
  [[nodiscard]] bool is_new_channel_configured() const override { return settings_version_ == 0; }
  void send_channel_control(Channel& channel, TimePoint now) override;

  void apply_settings(const SettingsFrame& settings, TimePoint now);
  TimePoint skip_uncertain_packets(TimePoint now);
  void apply_term_starts();
  void apply_usage(const UsageFrame& usage);
  void apply_report(const SiteReport& report, TimePoint now);
  // Returns whether downstream packets that the site does not confirm have occupied too much memory for too long.
  bool check_unconfirmed_data(TimePoint now);
  void update_hints(TimePoint now);
  [[nodiscard]] SequenceNumber get_acknowledged_below() const {
    return site_report_ ? site_report_->acknowledged_below : 0;
  }
  [[nodiscard]] AcknowledgementFrame make_acknowledgement() const;

  OwnerPathManager path_manager_;
  std::optional<SiteReport> site_report_;
  SequenceNumber settled_below_ = 0;
  std::vector<SequenceRange> undelivered_;
  // The version of the agent's settings that is in effect, or 0.
  uint64_t settings_version_ = 0;
  std::optional<SequenceRange> uncertain_range_;
  bool has_receive_position_;
  bool has_unsent_rate_plan_ = false;
  // From the agent's settings.
  bool accepts_batch_level_ = false;
  ChannelMask rationed_channels_ = 0;
  uint32_t announced_rate_kbps_ = 0;
  bool has_expired_data_ = false;
  TimePoint next_expiry_check_time_ = distant_past;
  // The downstream packets below this number were numbered before `send_check_time_`.
  SequenceNumber checked_send_end_ = 0;
  TimePoint send_check_time_;
  // What the agent has been told.
  HintsFrame hints_;
  CountMark count_mark_;
  SiteTotals site_totals_;
  SequenceNumber write_bound_ = UINT64_MAX;
  TimePoint write_bound_deadline_ = distant_past;
  std::vector<Term> unwritten_terms_;
  TermStarts term_starts_;
  bool is_awaiting_term_starts_ = false;
};

}  // namespace stackbond
