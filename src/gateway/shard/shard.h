#pragma once

#include <variant>

#include "gateway/shard/acquiring_role.h"
#include "gateway/shard/holder_role.h"
#include "gateway/shard/standby_role.h"

namespace stackbond {

// This gateway has no part in the shard, except that it forwards what the core sends here.
struct IdleRole {};

// This gateway has handed the shard over, and queues its packets until the successor has committed or aborted.
struct HandoverRole {
  std::unique_ptr<StandbyLink> link;
  TimePoint start_time;
  // Another gateway may take over from then on, if the handover has not reached it.
  TimePoint lease_deadline;
  // The core then uses the successor. If the path returned, this gateway's routes would take the flows back for too
  // short a time to tell their order.
  bool had_no_path = false;
  bool is_planned = false;
};

//   Idle        -> Standby     the placement asks for an offer, the record names this gateway, or the holder is silent
//   Idle        -> Acquiring   the shard has no holder, or this gateway's earlier process held it
//   Standby     -> Acquiring   a handover, or the holder's silence
//   Acquiring   -> Holder      the commit has applied, the earlier leases have ended and the fence is current
//   Holder      -> Handover    a drain, the placement or a fault
//   Handover    -> Holder      the successor has aborted the handover
//   any other   -> Idle        the record names another tenure, or the role's work is done
using ShardRole = std::variant<IdleRole, StandbyRole, AcquiringRole, HolderRole, HandoverRole>;

// One gateway's part in one shard. The shard's ledger record names the holder and the standby. A *tenure* is one period
// as the holder, named by a random number in that record.
//
// At most one gateway writes the shard's packets to the core. The holder writes only under a lease (shard_lease.h). Any
// gateway may replace the record, and serves only after that lease has ended or its holder is known to have stopped.
class Shard {
 public:
  enum class RoutePreference : uint8_t { none, backup, preferred };

  // What this gateway should announce of the shard.
  struct Announcement {
    RoutePreference preference = RoutePreference::none;
    bool has_standby_probe_route = false;
    uint32_t takeover_number = 0;
    // The routes are those of an earlier role.
    bool is_retained = false;

    friend bool operator==(const Announcement&, const Announcement&) = default;
  };

  // The store must run no callback after the destruction of this object.
  Shard(ShardContext& context, ShardId shard_id, const ShardDirectory::Entry& placement);
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;

  void handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer);
  // These three return false if the stream should be closed.
  bool handle_position_report(SecureStream& stream, const standby::PositionReport& report);
  void handle_position_request(const standby::PositionRequest& request);
  bool handle_forwarding_start(StreamId stream_id, SecureStream& stream, const standby::ForwardingStart& start);
  bool handle_gateway_message(StreamId stream_id, SecureStream& stream, ByteView message);
  void handle_stream_closed(StreamId stream_id);
  void forward_probe(const ForeignProbe& probe);
  // Returns false if the claim must be refused whatever its epoch.
  bool prepare_claim(const trunk::Claim& claim);
  TimePoint poll();
  // A busy thread may omit the polls before this time, unless the directory has changed.
  [[nodiscard]] TimePoint get_next_poll_time() const { return state_.next_poll_time; }

  [[nodiscard]] std::string_view get_role_name() const;
  [[nodiscard]] bool is_serving() const { return has_role<HolderRole>(); }
  [[nodiscard]] bool is_named_standby() const { return state_.is_named_standby(); }
  [[nodiscard]] const ledger::ShardRecord& get_record() const { return state_.record.get_record(); }
  // Returns whether the ranking prefers a gateway that is neither the holder nor this one.
  [[nodiscard]] bool is_displaced() const {
    return context_.directory.get_rank(state_.id, state_.record.get_holder_id()) > 0 &&
           context_.directory.get_rank(state_.id, state_.get_self_id()) > 0;
  }
  [[nodiscard]] bool may_offer() const { return is_named_standby() || state_.offer_time != no_deadline; }
  // Returns whether the fence has the shard's current state or a replica of it.
  [[nodiscard]] bool has_current_fence() const;
  // Returns this gateway's tenure if the record still names it, or else 0.
  [[nodiscard]] Incarnation get_served_tenure() const { return served_tenure_; }
  [[nodiscard]] const EpochFence& get_fence() const { return state_.replicator.get_fence(); }
  EpochFence& get_fence() { return state_.replicator.get_fence(); }
  ShardCounters& get_counters() { return state_.counters; }
  void export_routed_prefixes(management::CachedRecord& cached) const {
    if (state_.notices) state_.notices->export_routed_prefixes(cached);
  }

  [[nodiscard]] Announcement get_announcement() const;
  // Returns whether the shard's prefixes have changed since the previous call.
  bool take_prefix_change() { return state_.notices && state_.notices->take_route_change(context_.now); }
  void append_routes(GatewayRoutes& routes) const;

  // Returns false while this gateway has to serve the shard and does not yet.
  [[nodiscard]] bool is_ready() const;
  // Returns whether the shard's service does not depend on this gateway.
  [[nodiscard]] bool is_released() const;
  // Returns whether the shard is released, or has no other gateway to go to.
  [[nodiscard]] bool is_drained() const;
  // Returns whether a handover to the standby is due or has begun.
  [[nodiscard]] bool is_handing_over() const;
  // Returns whether the shard's traffic depends on this process until the other gateway has a ledger quorum.
  [[nodiscard]] bool is_blocked_by_ledger() const;
  // Return whether the core sends another holder's packets or probes here, and whether there are packets among them.
  [[nodiscard]] bool is_forwarding() const;
  [[nodiscard]] bool is_forwarding_packets() const { return state_.peer_forwarder.is_forwarding_packets(); }
  // Returns whether this gateway's counts and positions would survive it, or nobody can take them.
  [[nodiscard]] bool is_saved() const {
    return state_.counters.is_saved(is_serving()) && state_.position_reporter.is_finished();
  }
  void add_status(management::GatewayStatus& status) const;

 private:
  // A router may lack the holder's routes for any time, so those of an earlier role stay while the core uses them.
  struct RetainedRoutes {
    uint32_t takeover_number = 0;
    TimePoint preference_deadline;
    // As of the handover. Only the shard's blocks stay after `preference_deadline`.
    std::vector<IpPrefix> prefixes;
  };

  template <typename Role>
  [[nodiscard]] bool has_role() const {
    return std::holds_alternative<Role>(role_);
  }

  // Stops the writes of a replaced holder. Returns whether some still have no verdict.
  bool finish_last_writes();
  void follow_ledger();
  void follow_votes();
  void end_served_tenure();
  void request_lease();
  void expire_routed_prefixes();
  void check_sources();
  [[nodiscard]] TimePoint plan_offer() const;
  [[nodiscard]] TimePoint plan_acquisition() const;
  [[nodiscard]] bool is_acquisition_due() const;
  // Each returns its deadline, or nothing after it has replaced the role.
  std::optional<TimePoint> poll_role(IdleRole& role);
  std::optional<TimePoint> poll_role(StandbyRole& role);
  std::optional<TimePoint> poll_role(AcquiringRole& role);
  std::optional<TimePoint> poll_role(HolderRole& role);
  std::optional<TimePoint> poll_role(HandoverRole& role);
  template <typename Role, typename... Arguments>
  std::nullopt_t set_role(Arguments... arguments);
  // Another holder may have delivered later packets than those that have waited for a tenure of this gateway.
  std::nullopt_t become_idle(bool keeps_packets = false);
  std::nullopt_t resume_tenure();
  std::nullopt_t start_serving(GatewayId previous_holder_id, bool has_outage);
  std::nullopt_t finish_handover();
  // Returns whether no change of the role and no packet waits for a poll.
  [[nodiscard]] bool is_steady() const;
  // Returns whether the holder is silent, and this gateway reaches too few servers to replace it.
  [[nodiscard]] bool is_unrecoverable() const;
  TimePoint forward_to_holder();
  // Returns whether notices are left.
  bool follow_addresses();
  void start_following_addresses(std::unique_ptr<NoticeReader> notices);

  [[nodiscard]] bool has_retained_preference() const {
    return retained_routes_ && context_.now < retained_routes_->preference_deadline;
  }
  [[nodiscard]] Announcement select_role_announcement() const;
  [[nodiscard]] std::vector<IpPrefix> list_prefixes(const Announcement& announcement) const;
  [[nodiscard]] bool is_awaiting_route_proof() const;
  [[nodiscard]] BlockProbing select_block_probing() const;
  void update_probes();
  void update_diversion();
  void divert_packet(BundleId bundle_id, ByteView packet, TimePoint arrival_time);
  [[nodiscard]] StandbyLink* find_standby_link(StreamId stream_id) const;
  [[nodiscard]] bool is_named_holder() const { return state_.record.get_holder_id() == state_.get_self_id(); }

  ShardContext& context_;
  ShardState state_;
  ShardRole role_;
  // The record's revision and the directory's version at which follow_ledger() last ran.
  std::pair<Revision, uint64_t> followed_version_{-1, 0};
  uint64_t followed_vote_version_ = 0;
  // This gateway's latest tenure, until the record names another.
  Incarnation served_tenure_{};
  Incarnation served_first_tenure_{};
  uint32_t served_takeover_number_ = 0;
  std::optional<RetainedRoutes> retained_routes_;
  // A gateway that forwards without a replica learns the addresses of new subscribers from these.
  std::unique_ptr<NoticeReader> address_notices_;
  // The latest poll in which this gateway did not announce the shard.
  TimePoint unannounced_time_ = distant_past;
  // The latest poll in which this gateway was the holder, or had a forwarding connection to it.
  TimePoint holder_contact_time_ = distant_past;
  TimePoint prefix_expiry_time_;
  bool is_diverting_ = false;
  bool has_had_replica_ = false;
  // At the end of the previous poll.
  bool is_announced_ = false;
};

}  // namespace stackbond
