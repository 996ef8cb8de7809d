#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "lab/checker/excuses.h"
#include "lab/checker/packet_check.h"

namespace stackbond::lab {

// Follows the service that one site receives over time: sessions, owners, delays, stalls and resumption.
class ContinuityCheck {
 public:
  void handle_offer(const PacketOffered& event, const CheckContext& context);
  void handle_delivery(Direction direction, const MissingPacket& packet, const CheckContext& context);
  void handle_event(const SessionStarted& event, const CheckContext& context);
  void handle_event(const SessionEnded& event, const CheckContext& context);
  void handle_event(const PowerLost& event, const CheckContext& context);
  void handle_event(const TermStarted& event, const CheckContext& context);
  void handle_event(const JoinRefused& /*event*/, const CheckContext& context) {
    refusal_times_.push_back(context.time);
  }
  void handle_event(const ResumptionRefused& event, const CheckContext& context);
  void handle_event(const TcpDataRead& event, const CheckContext& context);
  void handle_event(const ShardAssigned& event, const CheckContext& /*context*/) { shard_ = event.shard; }
  void handle_event(const FlowOffered& event, const CheckContext& context) {
    handle_offer({event.direction, event.flow}, context);
  }
  void handle_event(const FlowDelivered& event, const CheckContext& context) {
    // An offer time before the warm-up adds no delay sample.
    handle_delivery(event.direction, {.offer_time = Duration::min(), .flow = event.flow}, context);
  }
  void handle_event(const FlowContinued& event, const CheckContext& context) {
    flows_[event.direction] = {context.time, event.offer_time};
    unanswered_offers_[event.direction] = {};
  }
  void handle_event(const OwnerCommitted& event, const CheckContext& context) {
    owners_.add_commit(event, context.time);
  }
  void finish(const DeploymentHistory& history, const CheckContext& context);

  [[nodiscard]] ShardId get_shard() const { return shard_; }
  [[nodiscard]] const OwnerHistory& get_owners() const { return owners_; }
  [[nodiscard]] bool has_session() const { return has_session_; }
  [[nodiscard]] bool has_lost_power() const { return owners_.has_lost_power(); }
  // True if the site had a session, one term and no outage for long enough to settle its counters by `context.time`.
  [[nodiscard]] bool is_settled(const DeploymentHistory& history, const CheckContext& context) const;
  // Starts to load what each packet needs.
  void prefetch_state() const {
    prefetch_object(undelivered_offer_count_);
    prefetch_object(unanswered_offers_);
  }

 private:
  // The start of a term, or with no_server a loss of power.
  struct OwnerChange {
    Duration time{};
    ServerId owner{};
  };

  // The interactive flow of one direction. Each time is Duration::max() until the event occurs.
  struct Flow {
    // The latest delivery, or else the first offer since the site got power.
    Duration gap_start = Duration::max();
    // The first offer since then.
    Duration offer_time = Duration::max();
  };

  // The packets of one direction that were offered after the latest delivery.
  struct UnansweredOffers {
    size_t count = 0;
    Duration first_time{};
    Duration last_time{};
  };

  [[nodiscard]] bool has_service() const;
  void close_gap(Direction direction, Duration end, const CheckContext& context);
  void close_gaps(const CheckContext& context);
  void close_session(Duration time);
  [[nodiscard]] std::optional<size_t> find_faulted_term(size_t fault_index, const DeploymentHistory& history,
                                                        const Scenario& scenario) const;
  [[nodiscard]] std::vector<Interval> find_counted_parts(Interval stall, const DeploymentHistory& history,
                                                         const CheckContext& context) const;
  [[nodiscard]] const Fault* find_single_partial_fault(Interval stall, const DeploymentHistory& history,
                                                       const Scenario& scenario) const;
  [[nodiscard]] Duration find_stall_limit(Interval stall, const DeploymentHistory& history,
                                          const CheckContext& context) const;
  std::vector<Interval> judge_stalls(const DeploymentHistory& history, const CheckContext& context) const;
  void judge_refusals(const DeploymentHistory& history, const CheckContext& context) const;
  void classify_stall(size_t fault_index, const DeploymentHistory& history, const CheckContext& context) const;
  void judge_orphan(size_t fault_index, std::span<const Interval> reported_stalls, const DeploymentHistory& history,
                    const CheckContext& context) const;
  void record_tcp_goodput(const CheckContext& context) const;

  ShardId shard_{};
  bool has_session_ = false;
  std::vector<OwnerChange> owner_changes_;
  OwnerHistory owners_;
  // In ascending order.
  std::vector<Duration> refusal_times_;

  PerDirection<Flow> flows_;
  // For each of Scenario::faults: the longest interval without an interactive delivery after its start.
  std::vector<Duration> longest_stalls_;
  // The intervals in which interactive packets were offered and none arrived, except for short ones.
  std::vector<std::pair<Direction, Interval>> stalls_;

  // Empty once the session has delivered a packet.
  std::optional<size_t> undelivered_offer_count_;
  // No term and no delivery has followed the latest ResumptionRefused.
  bool is_resumption_refused_ = false;
  PerDirection<UnansweredOffers> unanswered_offers_;
  Duration silence_start_time_{};
  // Accepted sessions that were offered packets and delivered none.
  std::vector<Interval> silent_sessions_;

  PerDirection<uint64_t> tcp_bytes_;
};

}  // namespace stackbond::lab
