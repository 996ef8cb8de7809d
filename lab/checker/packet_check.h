#pragma once

#include <deque>
#include <optional>
#include <span>

#include "lab/checker/check_context.h"
#include "lab/checker/missing_packets.h"
#include "lab/checker/shard_history.h"

namespace stackbond::lab {

// What the checker knows about the packets of one site and direction that did not arrive.
struct LossBounds {
  uint64_t delivered_count = 0;
  // The loss counter must be at least the first and, without `unconfirmed`, at most the second.
  uint64_t min_lost_count = 0;
  uint64_t max_lost_count = 0;
  // The same for the sum of the loss counter and the queue drops.
  uint64_t min_missing_count = 0;
  uint64_t max_missing_count = 0;
  // For the message of a violation: when the packets of min_missing_count were offered.
  std::string details;
};

// Matches the deliveries of one site and direction with its offers: payload, duplicates and order within each flow.
class PacketMatcher {
 public:
  void add_offer(const PacketOffered& event, const CheckContext& context);
  // Returns the offer of a packet's first delivery, and nothing for a duplicate or a corrupt packet.
  std::optional<MissingPacket> match_delivery(const PacketDelivered& event, const CheckContext& context);
  void import_packet(const MissingPacket& packet) { missing_.add_packet(next_id_++, packet); }
  void import_totals(const PacketsCounted& event) {
    delivered_count_ = event.delivered_count;
    byte_totals_ = event.bytes;
  }

  [[nodiscard]] MissingPackets& get_missing() { return missing_; }
  [[nodiscard]] uint64_t get_delivered_count() const { return delivered_count_; }
  [[nodiscard]] const ByteTotals& get_byte_totals() const { return byte_totals_; }
  // Of the packets offered after the warm-up.
  [[nodiscard]] uint64_t get_offered_bytes() const { return offered_bytes_; }
  [[nodiscard]] uint64_t get_delivered_bytes() const { return delivered_bytes_; }
  void prefetch_packet(uint32_t id) const { missing_.prefetch_packet(id); }

 private:
  MissingPackets missing_;
  uint32_t next_id_ = 0;
  uint64_t delivered_count_ = 0;
  ByteTotals byte_totals_;
  uint64_t offered_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  // One more than the highest delivered identifier of each flow.
  std::array<uint32_t, flow_count> flow_positions_{};
};

// Follows the packets from a site to the core: epochs, sequence numbers, skips and acknowledgements.
class UpstreamCheck {
 public:
  void handle_offer(const PacketOffered& event, const CheckContext& context) { matcher_.add_offer(event, context); }
  // Starts to load one of two levels of the state that an event of packet `id` needs (see PrefetchPipeline).
  void prefetch_state(uint32_t id, int level) const {
    if (level == 0) return prefetch_object(*this);
    matcher_.prefetch_packet(id);
    if (!sessions_.empty()) prefetch_object(sessions_.back());
  }
  std::optional<MissingPacket> handle_delivery(const PacketDelivered& event, const CheckContext& context);
  void handle_event(const PacketNumbered& event, const CheckContext& context);
  void handle_event(const PacketDropped& event, const CheckContext& context);
  void handle_event(const PacketsAcknowledged& event, const CheckContext& context);
  void handle_event(const SessionStarted& event, const CheckContext& context);
  void handle_event(const PacketMissing& event, const CheckContext& context);
  void handle_event(const PacketsCounted& event, const CheckContext& context);
  void handle_event(const PacketSkippedEarly& event, const CheckContext& context);
  // Records the events that give another instance the same loss bounds and early skips.
  void export_state(uint32_t site_index, EventSink& sink);

  [[nodiscard]] const PacketMatcher& get_matcher() const { return matcher_; }
  // Forgets up to `count` early skips in `intervals`.
  void discard_early_skips(uint64_t count, std::span<const Interval> intervals);
  // Reports what only the end of the run can show. Up to `unconfirmed_count` packets may be skipped early, if
  // they were in flight in one of the `gateway_failures`.
  void finish(uint64_t unconfirmed_count, std::span<const Interval> gateway_failures, const CheckContext& context);
  // `is_settled`: the latest session has had the time to deliver or report everything before `read_time`.
  // What an earlier session lost in `uncounted_intervals` need not be counted.
  LossBounds compute_loss_bounds(Duration read_time, bool is_settled,
                                 std::span<const Interval> uncounted_intervals = {});

 private:
  struct NumberedPacket {
    SequenceNumber sequence = 0;
    uint32_t id = 0;
    Duration time{};
  };

  struct Session {
    Duration start_time{};
    // The packets that the core has not passed yet, in order.
    std::deque<NumberedPacket> numbered;
    std::vector<SequenceRange> acknowledged_as_delivered;
    uint64_t dropped_count = 0;
  };

  struct EarlySkip {
    Duration time{};
    NumberedPacket packet;
  };

  void check_position(const PacketDelivered& event, const MissingPacket& packet, const CheckContext& context);
  void mark_skipped(const NumberedPacket& packet, Duration time);

  PacketMatcher matcher_;
  std::vector<Session> sessions_;
  uint64_t dropped_count_ = 0;
  Epoch highest_epoch_{};
  // The session index and the sequence number of the latest packet at the core.
  std::optional<std::pair<uint32_t, SequenceNumber>> position_;
  // Judged at the end, because a gateway's failure excuses them.
  std::vector<EarlySkip> early_skips_;
};

// Follows the packets from the core to a site: terms, sequence numbers and skips.
class DownstreamCheck {
 public:
  void handle_offer(const PacketOffered& event, const CheckContext& context) { matcher_.add_offer(event, context); }
  void prefetch_state(uint32_t id, int level) const {
    level == 0 ? prefetch_object(*this) : matcher_.prefetch_packet(id);
  }
  std::optional<MissingPacket> handle_delivery(const PacketDelivered& event, const CheckContext& context);
  void handle_event(const PacketRouted& event, const CheckContext& context);
  void handle_event(const PacketsSkipped& event, const CheckContext& context);
  void handle_event(const TermStarted& event, const CheckContext& context);
  void handle_event(const PacketMissing& event, const CheckContext& context);
  void handle_event(const PacketsCounted& event, const CheckContext& context);
  // Records the events that give another instance the same loss bounds.
  void export_state(uint32_t site_index, EventSink& sink);

  [[nodiscard]] const PacketMatcher& get_matcher() const { return matcher_; }
  LossBounds compute_loss_bounds(const LossExcuses& excuses);

 private:
  // The latest offer among the delivered packets.
  struct LatestDelivery {
    uint32_t id = 0;
    Duration offer_time{};
  };

  struct EpochEnd {
    // The start of the next epoch's first term.
    Duration time{};
    ServerId owner{};
    // Samples, and the last delivery.
    std::vector<LatestDelivery> deliveries;
  };

  void advance_sequence(SequenceRange range, const CheckContext& context);
  uint64_t count_hidden_packets(const LossExcuses& excuses);

  PacketMatcher matcher_;
  Term term_;
  SequenceNumber next_sequence_ = 0;
  uint64_t skipped_count_ = 0;
  // Every later sequence number was assigned after its offer.
  LatestDelivery latest_delivery_;
  // Its recent values in this epoch.
  Duration next_sample_time_{};
  std::vector<LatestDelivery> sampled_deliveries_;
  ServerId owner_{};
  std::vector<EpochEnd> epoch_ends_;
};

struct CounterAllowance {
  // False allows pending packets.
  bool is_settled = false;
  // The site has lost power, or a gateway has failed.
  bool allows_unconfirmed = false;
  // The holder, a server and the site have all failed, so the last deliveries may be in no counter.
  bool allows_uncounted_deliveries = false;
};

// Holds a gateway's counters against the packets.
void check_counters(const CountersRead& counters, const LossBounds& bounds, CounterAllowance allowance,
                    const CheckContext& context);

}  // namespace stackbond::lab
