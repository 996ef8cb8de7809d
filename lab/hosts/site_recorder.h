#pragma once

#include <deque>

#include "lab/checker/continuity_check.h"
#include "lab/checker/observations.h"
#include "lab/deployment/fault_outages.h"
#include "lab/hosts/host_record.h"

namespace stackbond::lab {

// Checks every packet of one site host, and keeps only the events that the merge needs for the other promises: those
// of sessions, terms and joins, the long gaps of interactive flows, and the packets that never arrived.
class SiteRecorder final : public EventSink {
 public:
  // Records the sites whose index modulo `shard_count` is `shard_index`.
  SiteRecorder(const RunPlan& plan, size_t shard_index, size_t shard_count);

  void record_event(const Event& event) override;
  // Call it once, after the last event. Returns the keys that replay_site_record() reads.
  Json finish();

 private:
  struct Flow {
    // The latest delivery, or else the first offer since the site got power.
    std::optional<Duration> gap_start;
    // The first offer since then.
    Duration offer_time = Duration::max();
  };

  struct Site {
    UpstreamCheck upstream;
    DownstreamCheck downstream;
    // Only measures delays.
    ContinuityCheck continuity;
    PerDirection<Flow> interactive_flows;
    bool has_had_session = false;
    // How many more offers are recorded. Empty once the session has delivered a packet.
    std::optional<size_t> remaining_offer_count;
    // The time and flow of the latest offer after those.
    PerDirection<std::optional<std::pair<Duration, decltype(PacketOffered::flow)>>> last_offers;
    PerDirection<uint32_t> tcp_byte_counts;
  };

  // Each returns true if the record needs the event itself.
  bool summarize_event(Site& site, const PacketOffered& event, const CheckContext& context);
  bool summarize_event(Site& site, const PacketDelivered& event, const CheckContext& context);
  bool summarize_event(Site& site, const PowerLost& event, const CheckContext& context);
  bool summarize_event(Site& site, const TcpDataRead& event, const CheckContext& context);
  template <typename Data>
  bool summarize_event(Site& site, const Data& event, const CheckContext& context);

  void record_gap_start(const Flow& flow, Direction direction, size_t site_index);
  void record_last_offers(Site& site, size_t site_index);
  void record_tcp_bytes(Site& site, Direction direction, size_t site_index);
  void keep_event(Duration time, size_t site_index, const EventData& data);

  const RunPlan& plan_;
  size_t shard_index_;
  size_t shard_count_;
  std::deque<Site> sites_;
  Findings findings_;
  EventBuffer events_;
};

// Passes the events of SiteRecorder::finish() to `sink`, and returns what the checks of packets have found.
Findings replay_site_record(const Json& content, const RunPlan& plan, EventSink& sink);

}  // namespace stackbond::lab
