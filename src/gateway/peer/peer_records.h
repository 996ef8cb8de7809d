#pragma once

// The records with which a gateway forwards a shard's downstream packets to its holder. The connection starts with a
// standby::ForwardingStart. The holder answers that and each Marker with an Answer.

#include "accounting/counter_rows.h"
#include "base/timing.h"
#include "wire/record_list.h"

namespace stackbond::peer {

inline constexpr Duration marker_interval = 5ms;
// Either end closes a connection after so much silence, which a stall without a takeover does not reach.
inline constexpr Duration silence_timeout = 2 * timing::progress_timeout;
// A packet can be under way during several handovers. More hops mean a loop between outdated copies of the record.
inline constexpr uint8_t max_hop_count = 4;

// All times are microseconds on the sender's clock.
inline uint64_t encode_time(TimePoint time) {
  return static_cast<uint64_t>(std::max(time, TimePoint()).time_since_epoch().count());
}

// An upper bound of this thread's clock minus another's, from the message with the least delay.
class ClockOffsetBound {
 public:
  void add_message(uint64_t send_time, TimePoint now) { add_sample(now.time_since_epoch() - Duration(send_time), now); }
  void add_sample(Duration sample, TimePoint now) {
    offset_ = time_ == distant_past ? sample : std::min(sample, get_offset(now));
    time_ = now;
  }
  // The clock rates differ by less than 4%.
  [[nodiscard]] Duration get_offset(TimePoint now) const { return offset_ + (now - time_) / 25; }

 private:
  Duration offset_{};
  TimePoint time_ = distant_past;
};

// Both bounds of this thread's clock minus another's.
class ClockOffsetRange {
 public:
  // `reverse_offset` is the sender's ClockOffsetBound at `send_time`.
  void add_message(uint64_t send_time, Duration reverse_offset, TimePoint now) {
    bound_.add_message(send_time, now);
    reverse_bound_.add_sample(reverse_offset, now);
    propagation_delay_ = std::clamp((get_max_offset(now) - get_min_offset(now)) / 2, Duration{}, propagation_delay_);
  }
  [[nodiscard]] Duration get_min_offset(TimePoint now) const { return -reverse_bound_.get_offset(now); }
  [[nodiscard]] Duration get_max_offset(TimePoint now) const { return bound_.get_offset(now); }
  // Returns half of the shortest round trip. More than the distance between two zones counts as congestion.
  [[nodiscard]] Duration get_propagation_delay() const { return propagation_delay_; }

 private:
  ClockOffsetBound bound_;
  ClockOffsetBound reverse_bound_;
  Duration propagation_delay_ = 20ms;
};

struct Marker {
  uint64_t send_time = 0;
  // The forwarder's ClockOffsetBound, in two's complement.
  uint64_t clock_offset = 0;
  // Every packet that had reached a gateway by then and passes through this forwarder precedes the marker.
  uint64_t watermark = 0;
  STACKBOND_FIELDS(send_time, clock_offset, watermark);
};

// See TimedPacket.
struct ForwardedPacket {
  BundleId bundle_id{};
  // See ShardCounters::count_passed_packet().
  RowKey sender;
  uint64_t earliest_time = 0;
  uint64_t latest_time = 0;
  bool is_stale = false;
  uint8_t hop_count = 0;
  ByteView bytes;
  // From which the sender has received it, or 0.
  AppendedField<GatewayId> previous_forwarder_id;
  STACKBOND_FIELDS(bundle_id, sender, earliest_time, latest_time, is_stale, hop_count, bytes, previous_forwarder_id);
};

// See ForeignProbe.
struct ForwardedProbe {
  uint64_t token = 0;
  uint64_t number = 0;
  STACKBOND_FIELDS(token, number);
};

// The forwarder's link to a router failed at about this time. If the router changed its route just afterwards, the
// holder's probes show no gap.
struct LinkFailure {
  uint64_t start_time = 0;
  STACKBOND_FIELDS(start_time);
};

// Nothing follows. The holder closes the connection.
struct ForwardingEnd {
  STACKBOND_FIELDS();
};

struct Answer {
  uint64_t send_time = 0;
  STACKBOND_FIELDS(send_time);
};

// It follows the first Answer to a predecessor, and names the flows that had packets waiting at the handover.
struct FlowQuery {
  // Those of identify_flow().
  std::vector<uint64_t> flow_hashes;
  STACKBOND_FIELDS(flow_hashes);
};

// The response to a FlowQuery. It precedes every Marker.
struct FlowTimes {
  // For each flow, an upper bound of the arrival time of its last packet that a holder may have delivered.
  std::vector<uint64_t> times;
  STACKBOND_FIELDS(times);
};

using ReceiverRecords = RecordList<Answer, FlowQuery>;
using ForwarderRecords = RecordList<Marker, ForwardedPacket, ForwardedProbe, LinkFailure, ForwardingEnd, FlowTimes>;

}  // namespace stackbond::peer
