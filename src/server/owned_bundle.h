#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "accounting/site_limiter.h"
#include "base/token_bucket.h"
#include "multilink/owner_link.h"
#include "server/channel_rate_meter.h"
#include "server/lateness_meter.h"
#include "server/managed_site.h"
#include "server/site_transport.h"
#include "server/trunk_client.h"
#include "server/upstream_policer.h"
#include "server/upstream_throttle.h"

namespace stackbond {

// What the bundles of one worker share.
struct BundleEnvironment {
  const ServerOptions& options;
  PacketPool& pool;
  SiteTransport& transport;
  RandomSource& random;
  std::function<void(WorkerEvent)> post_event;
  // The kind is `release` or `call`. The ingress server may be this one.
  std::function<void(ServerId ingress_id, TunnelRecordKind, const ChannelHeader&, TimePoint)> notify_ingress;
  std::optional<OutagePolicy> outage_policy;
  std::shared_ptr<const ProfileTable> profiles;
  // Bounds the copies of receipts for all of a worker's bundles, because overload makes every channel lossy.
  TokenBucket receipt_copy_budget{200us, 500};
  // See BatchLevelMeter.
  uint8_t batch_level = 0;
  OverloadController overload{{.upstream_cost = 2.5, .is_downstream_fifo = false}};
  // Of this worker's sockets.
  LatenessMeter lateness;
};

// What the next term of a bundle needs to send to the site before it has heard from it.
struct Handover {
  std::array<std::optional<ChannelPath>, max_channel_count> channels;
  // From OwnerLink::export_settings().
  ByteView link_settings;
  STACKBOND_FIELDS(channels, link_settings);
};

// The data plane of one bundle in one epoch. It connects the bundle's link to its channels' paths and to its trunk.
class alignas(cache_line_size) OwnedBundle final : private LinkListener {
 public:
  // `predecessor` is the bundle's previous epoch at this worker, or null.
  OwnedBundle(const InstallBundle& installation, const OwnedBundle* predecessor, BundleEnvironment& environment,
              TrunkClient& trunk, TimePoint now);

  [[nodiscard]] BundleId get_id() const { return id_; }
  [[nodiscard]] Epoch get_epoch() const { return term_.epoch; }
  [[nodiscard]] const TrunkClient& get_trunk() const { return trunk_; }
  [[nodiscard]] const Key& get_session_secret() const { return installation_.session_secret; }
  [[nodiscard]] bool has_term(const ChannelHeader& header) const { return link_ && header.matches_term(term_); }
  [[nodiscard]] bool is_silent(TimePoint now, Duration duration) const {
    return link_ && now - link_->get_last_receive_time() >= duration;
  }
  [[nodiscard]] bool is_idle(TimePoint now) const { return is_silent(now, environment_.options.idle_timeout); }

  // Shapes downstream packets and polices upstream ones, which the agent is asked to shape.
  void set_rate_plan(RatePlan plan, TimePoint now);
  // Tells the agent its upstream rate plan and the outage policy.
  void announce_policies(TimePoint now);
  void set_assignment(SiteAssignment assignment, TimePoint now);
  // Each returns whether it has sent or posted anything.
  bool send_site_settings() { return link_ && site_.send_settings(*link_, environment_.profiles.get()); }
  bool report_quota_counts(TimePoint now);
  bool report_site_change(TimePoint now);
  void start_speed_step(const SpeedStep& step, TimePoint now);

  // Counts the upstream packets that wait in reassembly, unless the site sends them again in `next_session_id`.
  void end_session(SessionId next_session_id);
  // Ends the term's counts. Call it before the bundle is destroyed or becomes a predecessor.
  trunk::FinalAccount finish_account();
  // Asks the gateway for a new term. Requires a connected trunk.
  void send_claim();
  // Ends the term. Upstream packets that the gateway has not confirmed may or may not have reached the core.
  void handle_trunk_disconnected();
  void handle_record(const trunk::ClaimAccepted& record, TimePoint now);
  void handle_record(const trunk::DownstreamPacket& record, TimePoint now);
  void handle_record(const trunk::Skip& record, TimePoint now);
  void handle_record(const trunk::Confirmation& record, TimePoint now);
  void handle_record(const trunk::Hold& record, TimePoint now);
  void handle_record(const trunk::WriteBound& record, TimePoint now);
  void handle_command(const MoveBundle& command, TimePoint now);

  // Returns whether the worker must drop the site's datagrams, which holds its packets at the site.
  [[nodiscard]] bool refuses_datagrams(TimePoint now) const {
    return trunk_.is_congested() || upstream_throttle_.is_exceeded(now);
  }
  [[nodiscard]] bool has_call(TimePoint now) const { return upstream_throttle_.has_call(now); }
  // These two require has_term(header).
  std::optional<DropReason> handle_datagram(ServerId ingress_id, const ChannelHeader& header,
                                            const TunnelRecord& record, TimePoint now);
  [[nodiscard]] std::optional<DropReason> verify_datagram(const ChannelHeader& header, ByteView datagram) const {
    return link_->verify_datagram(header, datagram);
  }

  TimePoint poll(TimePoint now);
  // Returns when poll() has work because of the downstream packets and confirmations since its last call.
  [[nodiscard]] TimePoint get_record_deadline() const {
    return link_ && handover_state_ == HandoverState::none ? link_->get_deadline() : distant_past;
  }
  // Level 0 reads nothing of the bundle.
  void prefetch_state(LinkAccess access, int level) const;
  void prefetch_for_datagram(ChannelIndex index, size_t size, int level) const;
  static constexpr int prefetch_level_count = 1 + link_prefetch_level_count;
  void release_slots();
  // Has the agent probe each channel whose ingress server is no longer active. Returns false if there is none.
  bool probe_channels_without_ingress();
  [[nodiscard]] management::OwnedBundle describe(TimePoint now) const;
  // Omits the channels and the counters.
  [[nodiscard]] management::OwnedBundle describe_site(TimePoint now) const;

 private:
  // The steps that end a term without loss, for a planned move or for a new term at this owner.
  //   holding    The gateway has been asked to hold the downstream packets.
  //   returning  The queued packets and the last checkpoint are on their way to the gateway.
  //   flushing   The site has not received every other packet yet.
  //   flushed    The control thread is awarding the bundle.
  enum class HandoverState : uint8_t { none, holding, returning, flushing, flushed };

  // The first upstream record that the trunk holds, while TrunkClient::get_release_count() is `release_count`.
  struct HeldRecords {
    std::optional<SequenceNumber> first_sequence;
    uint32_t release_count = 0;
  };

  // The latest trunk::WriteBound of the current claim.
  struct WriteBoundState {
    std::optional<SequenceNumber> bound;
    TimePoint deadline = distant_past;
  };

  MutableByteView append_datagram(ChannelIndex channel, size_t size) override;
  [[nodiscard]] bool is_relayed(ChannelIndex channel) const override {
    return channels_[channel] && channels_[channel]->is_relayed;
  }
  bool try_acquire_receipt_copy() override { return environment_.receipt_copy_budget.try_acquire_token(link_time_); }
  void deliver_packet(SequenceNumber sequence, ByteView packet) override;
  void skip_packets(SequenceRange range, LossReason reason) override;
  void handle_packet_numbered(SequenceNumber /*sequence*/, ByteView packet) override {
    ++sent_count_;
    sent_bytes_ += packet.size();
  }

  void record_forwarded(SequenceNumber end);
  void set_channel_path(ChannelIndex index, const ChannelPath& channel, TimePoint now);
  void acknowledge_packets(TimePoint now);
  // The traffic keys are used up, or the site occupies memory with data that cannot be delivered.
  [[nodiscard]] bool needs_new_term() const;
  TimePoint poll_uncertain_packets(TimePoint now);
  void poll_fair_share(TimePoint now);
  void send_call_notices(TimePoint now);
  void report_write_bound(SequenceNumber bound);
  TimePoint poll_checkpoint(TimePoint now);
  TimePoint poll_confirmation(TimePoint now);
  TimePoint poll_idle_timeout(TimePoint now);
  TimePoint poll_speed_step(TimePoint now);
  [[nodiscard]] bool is_blocked(ByteView packet, bool is_upstream) const;
  [[nodiscard]] ChannelHeader make_term_header() const;
  void release_slot(ChannelIndex channel);
  [[nodiscard]] bool has_unreported_counts() const;
  void inherit_position(const OwnedBundle& predecessor);
  [[nodiscard]] uint64_t get_billed_bytes() const {
    return compute_billed_bytes(sent_bytes_, abandoned_bytes_ + link_->get_dropped_preload_bytes());
  }
  void update_counts();
  // Requires a link.
  void finish_counts();
  void send_checkpoint();
  void send_byte_count();

  // owned_bundle_handover.cpp
  void start_handover(TimePoint now);
  void release_hold();
  [[nodiscard]] bool should_postpone_move(TimePoint now) const;
  TimePoint poll_handover(TimePoint now);
  // Returns when the arriving packet was first queued.
  TimePoint regain_packet(TimePoint now);
  [[nodiscard]] Bytes export_handover() const;
  void import_handover(ByteView encoded_handover, ByteView announcement, TimePoint now);

  // In the order of use. A downstream packet needs only the first cache line, and most other calls need the fields up
  // to `channels_`, and only its first entries.
  BundleEnvironment& environment_;
  TrunkClient& trunk_;
  // Exists from the gateway's acceptance of a claim until the trunk disconnects.
  std::unique_ptr<OwnerLink> link_;
  BundleId id_;
  Term term_;
  HandoverState handover_state_ = HandoverState::none;
  bool is_moving_ = false;
  // These two spare the packet path a read of `site_`.
  bool is_restricted_ = false;
  bool has_speed_step_ = false;
  // `returned_enqueue_times_` has an entry, or a packet that this term has returned may still arrive again.
  bool awaits_returned_packets_ = false;
  // The downstream packets that the gateway has sent in this term.
  uint64_t received_count_ = 0;
  // What the link has announced.
  OwnerLoad load_;
  // The downstream FairShare that the link has.
  uint32_t down_packet_rate_ = 0;
  // When the packets that a handover returned to the gateway were first queued, in reverse order. If this owner
  // continues, they arrive before any other packet and keep their age, so that the limit on the queue delay holds.
  std::vector<TimePoint> returned_enqueue_times_;
  // Sent and received in this term.
  uint64_t datagram_count_ = 0;
  // The downstream packets that have received a sequence number in this term.
  uint64_t sent_count_ = 0;
  uint64_t sent_bytes_ = 0;
  // The preloaded packets that have ended with the term.
  uint64_t abandoned_bytes_ = 0;
  // A copy of the gateway's.
  std::optional<UpstreamPosition> position_;
  // While `link_` exists: this owner's counts, and a copy of the holder's upstream counts.
  TermRow term_row_;
  // Every lower upstream sequence number of this term has been given to the trunk.
  std::optional<SequenceNumber> forwarded_below_;
  UpstreamPolicer upstream_policer_;
  UpstreamThrottle upstream_throttle_;
  // It includes the ingress servers.
  LatenessMeter lateness_;
  // The time of the current call into the link.
  TimePoint link_time_;
  TimePoint next_checkpoint_time_ = distant_past;
  TimePoint next_idle_event_time_ = distant_past;
  // When the site is told that the gateway confirms none of its packets.
  TimePoint refusal_time_ = no_deadline;
  uint64_t reported_bytes_ = 0;
  std::array<std::optional<ChannelPath>, max_channel_count> channels_;
  trunk::Checkpoint last_checkpoint_;
  // The site's report at that checkpoint, without the limits.
  std::optional<SiteReport> last_report_;
  // A copy of the gateway's account from the start of the latest term, with the ended terms of this owner.
  Account account_;
  Generation generation_{};
  SiteLimiter site_limiter_;
  std::optional<HeldRecords> held_records_;
  WriteBoundState write_bound_;
  InstallBundle installation_;
  uint32_t claim_count_ = 0;
  RatePlan rate_plan_;
  // For the link of the next term.
  SendBudgets send_budgets_;
  TimePoint term_start_time_;
  TimePoint flush_deadline_;
  bool has_postponed_move_ = false;
  std::optional<ChannelRateMeter> rate_meter_;
  ManagedSite site_{installation_.assignment};
};

}  // namespace stackbond
