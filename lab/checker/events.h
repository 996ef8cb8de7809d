#pragma once

// The history of a run: everything that the checker may know. Times count from the start of the run.

#include <cstdint>
#include <variant>

#include "base/ids.h"
#include "lab/scenario/scenario.h"
#include "wire/reasons.h"

namespace stackbond::lab {

// The flows of one site in one direction. Order is promised within each.
inline constexpr uint8_t burst_flow_count = 4;
inline constexpr uint8_t interactive_flow = burst_flow_count;
// The two bulk TCP connections.
inline constexpr uint8_t first_tcp_flow = interactive_flow + 1;
inline constexpr uint8_t flow_count = first_tcp_flow + 2;

// What an observer reads from the bytes of a packet.
struct PacketSummary {
  // Counts the packets offered to one site in one direction, from 0.
  uint32_t id = 0;
  // A hash of the whole packet except its ECN bits and header checksum.
  uint32_t digest = 0;
  uint16_t size = 0;
};

// The IP packets of one site and direction over a whole run.
struct ByteTotals {
  uint64_t sent = 0;
  uint64_t received = 0;
};

// The site (up) or the core (down) handed a packet to the service.
struct PacketOffered {
  Direction direction{};
  uint8_t flow = 0;
  PacketSummary packet;
};

// The core sent a downstream packet to this gateway, or with 0 had no route. Only the simulator records it.
struct PacketRouted {
  uint32_t packet_id = 0;
  GatewayId gateway{};
  // It reached the gateway's interface.
  uint8_t has_arrived = 0;
};

// The agent gave an upstream packet its sequence number.
struct PacketNumbered {
  SequenceNumber sequence = 0;
  uint32_t packet_id = 0;
};

// The agent dropped an upstream packet that had no sequence number.
struct PacketDropped {
  uint32_t packet_id = 0;
};

// A plain IP packet reaches the core with neither an epoch nor a sequence number.
inline constexpr Epoch unknown_epoch{UINT32_MAX};

// A packet reached the core (up) or the site (down).
struct PacketDelivered {
  Direction direction{};
  PacketSummary packet;
  // Upstream only.
  Epoch epoch{};
  SequenceNumber sequence = 0;
};

// The agent skipped downstream sequence numbers.
struct PacketsSkipped {
  SequenceRange range;
  LossReason reason{};
};

struct PacketsAcknowledged {
  SequenceRange range;
  // 0 or 1. Events have no bool fields, so that any bytes in a history file are valid values.
  uint8_t is_delivered = 0;
};

struct SessionStarted {
  uint32_t ipv4_address = 0;
  uint64_t ipv6_prefix = 0;
};
struct SessionEnded {};
struct PowerLost {};

struct TermStarted {
  Term term;
  ServerId owner{};
};

struct JoinStarted {
  ChannelIndex channel = 0;
};
struct JoinAccepted {
  ChannelIndex channel = 0;
};
struct JoinRefused {
  ChannelIndex channel = 0;
  RefusalReason reason{};
};

// A site whose session has no service was told why it gets no new owner.
struct ResumptionRefused {
  RefusalReason reason{};
};

// The receiving application of a bulk TCP connection read `size` bytes.
struct TcpDataRead {
  Direction direction{};
  uint32_t size = 0;
};

// The ledger or a server named the owner of an epoch. The time does not matter. An incarnation of 0 is unknown.
struct OwnerObserved {
  Epoch epoch{};
  ServerId owner{};
  Incarnation incarnation{};
};

// From the event's time on, the ledger named this owner, or with no_server none. Only the simulator records it.
struct OwnerCommitted {
  Epoch epoch{};
  ServerId owner{};
};

// The operator changed the site's rate plan. Only the simulator records it.
struct RatePlanSet {
  uint32_t up_kbps = 0;
};

// The ledger named the gateway of the bundle. The time does not matter.
struct ShardAssigned {
  ShardId shard{};
};

// The gateway's counters of one direction after the drain.
struct CountersRead {
  Direction direction{};
  uint64_t delivered_count = 0;
  // Includes unconfirmed_count.
  uint64_t lost_count = 0;
  uint64_t unconfirmed_count = 0;
  uint64_t queue_dropped_count = 0;
  uint64_t pending_count = 0;
  uint64_t source_rejected_count = 0;
  uint64_t sequence_error_count = 0;
  // Downstream: the bundle's gateway_failovers.
  uint64_t failover_count = 0;
  uint64_t billed_bytes = 0;
  // The part of lost_count that exceeded the rate plan.
  uint64_t policed_count = 0;
};

// The usage of one direction that the shard's holder reported to an operator, at any time of the run.
struct UsageRead {
  Direction direction{};
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
};

// A site host checks its packets itself. In its record, the next six events replace those of single packets.

// A PacketOffered that begins a wait for a delivery.
struct FlowOffered {
  Direction direction{};
  uint8_t flow = 0;
};

// A PacketDelivered that ends such a wait, or a long gap of the interactive flow.
struct FlowDelivered {
  Direction direction{};
  uint8_t flow = 0;
};

// The interactive flow had no long gap between its previous event and a delivery at this event's time.
struct FlowContinued {
  // Of the first packet after that delivery, or Duration::max().
  Duration offer_time{};
  Direction direction{};
};

// A packet that was offered at the event's time has not arrived by the end of the run.
struct PacketMissing {
  Direction direction{};
  // These two are upstream only (see MissingPacket).
  uint8_t is_numbered = 0;
  Duration skip_time{};
};

// An upstream packet was skipped sooner after `number_time` than is allowed without a gateway's failure.
struct PacketSkippedEarly {
  SequenceNumber sequence = 0;
  Duration number_time{};
};

// The totals at the end of the run.
struct PacketsCounted {
  Direction direction{};
  uint64_t delivered_count = 0;
  // What the agent has skipped (down) or dropped (up), and the part of the latter in its latest session.
  uint64_t discarded_count = 0;
  uint64_t session_dropped_count = 0;
  ByteTotals bytes;
};

// The remaining events concern the whole deployment, and their site index is ignored.

// The server fault `Scenario::faults[fault_index]` selected this server.
struct ServerFaulted {
  uint32_t fault_index = 0;
  ServerId server{};
};

// What faults have left the deployment without. Each kind but `owner` and `gateway` concerns every site.
// path    A chain of a working ingress server, owner and gateway.
// ingress A working server to which the sites' datagrams are routed, so that every channel drops everything.
// owner   A ledger quorum, enough bundle slots or a working server for a site that needs a new owner.
// gateway A ledger quorum or a working gateway for a site that needs a new gateway.
STACKBOND_NAMED_ENUM(OutageKind, path, ingress, owner, gateway);

// It lasted from the event's time until `end`.
struct ServiceOutage {
  Duration end{};
  OutageKind kind{};
};

// From the event's time until `end`, this daemon had a fault, was being stopped, or could not work because of other
// faults. Its sites may need a replacement.
struct ServerImpaired {
  Duration end{};
  ServerId server{};
  // The fault ended the process.
  uint8_t is_crash = 0;
};
struct GatewayImpaired {
  Duration end{};
  GatewayId gateway{};
};
// The gateway works and keeps its counts, but reaches neither the ledger nor enough servers for a lease.
struct GatewayUnleased {
  Duration end{};
  GatewayId gateway{};
};

// From the event's time until `end`, a fault stopped this gateway or cut some of its links.
struct GatewayFaulted {
  Duration end{};
  GatewayId gateway{};
  // The fault ended the process.
  uint8_t is_crash = 0;
  uint8_t is_pause = 0;
};

// The values of ledger::ShardRecord::Source.
enum class StateSource : uint8_t { ledger, replica, handover };

// From the event's time on, the core followed this version of a shard's record.
struct ShardObserved {
  ShardId shard{};
  GatewayId holder{};
  // 0 unless the standby may take over.
  GatewayId standby{};
  StateSource source{};
  uint64_t tenure = 0;
  uint64_t unobserved_ms = 0;
};

inline constexpr Duration min_link_detection_time = 50ms;

// From the event's time until `end`, a link from the core to this gateway dropped some or all packets. The faults of
// the scenario have no such event.
struct CoreLinkFailed {
  Duration end{};
  GatewayId gateway{};
  // Probes cannot detect such a failure if it is shorter than this.
  Duration detection_time = min_link_detection_time;
};

// From the event's time until `end`, a router followed changes of the routes late.
struct RoutesDelayed {
  Duration end{};
};

// The shard's record lists an outage from the event's time until `end`.
struct OutageListed {
  Duration end{};
  ShardId shard{};
  // It has no end yet, unless a later ShardObserved follows.
  uint8_t is_open = 0;
};

// A server reported more bundles or channels than its limit.
struct LimitExceeded {
  ServerId server{};
  uint32_t count = 0;
  uint32_t limit = 0;
};

using EventData =
    std::variant<PacketOffered, PacketNumbered, PacketDropped, PacketDelivered, PacketsSkipped, PacketsAcknowledged,
                 SessionStarted, SessionEnded, PowerLost, TermStarted, JoinStarted, JoinAccepted, JoinRefused,
                 TcpDataRead, OwnerObserved, CountersRead, ServerFaulted, ServiceOutage, ShardObserved, LimitExceeded,
                 ShardAssigned, GatewayFaulted, FlowOffered, FlowDelivered, FlowContinued, PacketMissing,
                 PacketSkippedEarly, PacketsCounted, OwnerCommitted, ServerImpaired, GatewayImpaired, ResumptionRefused,
                 PacketRouted, OutageListed, CoreLinkFailed, RoutesDelayed, UsageRead, RatePlanSet, GatewayUnleased>;

struct Event {
  Duration time{};
  uint32_t site_index = 0;
  EventData data;
};

class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void record_event(const Event& event) = 0;
};

}  // namespace stackbond::lab
