#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "lab/checker/events.h"
#include "lab/checker/histogram.h"

namespace stackbond::lab {

// docs/checker.md defines each.
STACKBOND_NAMED_ENUM(ViolationKind, single_owner, epoch_order, sequence_order, duplicate, corrupt_payload, early_skip,
                     uncounted_loss, overcounted_loss, acknowledged_lost, address_reuse, join_time, resume_time,
                     silent_refusal, unbilled_bytes, overbilled_bytes, falling_usage);

// How a fault affected a bundle.
STACKBOND_NAMED_ENUM(StallClass, owner_faulted, channel_affected, unaffected, gateway_faulted,
                     gateway_and_server_faulted);

// offered_bytes, delivered_bytes Of the packets offered after the warm-up.
// offered_interactive_packets, delivered_interactive_packets Likewise.
// measured_bytes, measured_packets Delivered between the warm-up and the end of the traffic.
// offered_packets, delivered_packets Over the whole run.
// The others are the sums of the gateways' counters.
STACKBOND_NAMED_ENUM(TrafficCounter, offered_bytes, delivered_bytes, measured_bytes, measured_packets, offered_packets,
                     delivered_packets, lost_packets, unconfirmed_packets, queue_dropped_packets, pending_packets,
                     offered_interactive_packets, delivered_interactive_packets, packets_without_epoch);

// connected       Sites with a session at the end.
// refused         Sites without one, whose latest answer was a refusal.
// unserved        Sites without a session at the end, and those whose session ended the run without service.
// sessions        Accepted sessions.
// address_changes Sessions whose addresses differ from those of the site's previous session.
// owner_changes   Terms whose owner differs from that of the session's previous term.
// moves           Those of them after the warm-up.
// unchecked       Sites whose counters were not checked, because a gateway fault left them unreadable at the end.
STACKBOND_NAMED_ENUM(SiteCounter, connected, refused, unserved, sessions, address_changes, owner_changes, moves,
                     unchecked);

// excused Joins that took over 1 s only because their channel had an outage.
STACKBOND_NAMED_ENUM(JoinCounter, started, accepted, refused, excused);

struct TcpGoodput {
  size_t group_index = 0;
  double mbps = 0;
  double share_of_sum = 0;
  double share_of_fastest = 0;
};

// The bytes of one site and direction after the warm-up.
struct SiteDelivery {
  double burst_rate = 0;
  uint64_t offered_bytes = 0;
  uint64_t delivered_bytes = 0;
};

// The verdict and the measurements of a run.
struct Findings {
  static constexpr size_t max_example_count = 5;

  Counters<ViolationKind> violations;
  std::map<ViolationKind, std::vector<std::string>> examples;
  PerDirection<Counters<TrafficCounter>> traffic;
  Counters<SiteCounter> sites;
  Counters<JoinCounter> joins;
  Counters<RefusalReason> refusals;
  Counters<RefusalReason> resumption_refusals;
  Histogram join_times;
  // Without the allowance for outages.
  Histogram raw_join_times;
  // From a channel's first request, through any refusals, until its acceptance.
  Histogram acceptance_times;
  // Of all that the stall rule has judged.
  Duration longest_stall{};
  // Of the intervals that violate a time limit.
  Duration longest_miss{};
  // One sample per fault and bundle with an interactive flow, indexed by StallClass.
  std::array<Histogram, enumerator_count<StallClass>> stalls;
  // From the crash or long pause of an owner until the site starts a term with another, for all of its bundles.
  Histogram orphan_term_times;
  Histogram interactive_delays;
  // The same by the second of the run in which the packet was offered.
  std::map<int64_t, Histogram> interactive_delays_by_second;
  // The sites that no channel or site fault selects, while no fault is active and while one is.
  Histogram unaffected_delays_outside_faults;
  Histogram unaffected_delays_during_faults;
  std::vector<TcpGoodput> tcp_goodputs;
  PerDirection<std::vector<SiteDelivery>> site_deliveries;

  void add_violation(ViolationKind kind, uint64_t count, std::string example);
  Findings& operator+=(const Findings& other);
};

}  // namespace stackbond::lab
