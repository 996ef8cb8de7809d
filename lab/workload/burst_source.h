#pragma once

#include <span>

#include "lab/scenario/plan.h"
#include "lab/scenario/random_stream.h"

namespace stackbond::lab {

struct PlannedPacket {
  // From the start of the run. Duration::max() after the last packet.
  Duration time = Duration::max();
  uint16_t size = 0;
  uint8_t flow = 0;
};

// The on/off traffic of one site in one direction, until the end of the scenario's duration.
class BurstSource {
 public:
  // `scenario` must outlive the source.
  BurstSource(const Scenario& scenario, Direction direction, const BurstPlan& plan, uint64_t seed);

  [[nodiscard]] const PlannedPacket& get_next() const { return next_; }
  void advance() { plan_offered_packet(1); }

 private:
  // `missing_credit_share` is the part of the packet's size that the site has yet to earn.
  void plan_offered_packet(double missing_credit_share);
  void plan_packet(double missing_credit_share);
  [[nodiscard]] bool is_packet_omitted();
  void start_next_burst();

  std::span<const PacketMixEntry> mix_;
  std::span<const TrafficStep> future_steps_;
  Direction direction_;
  double offered_percent_ = 100;
  RandomStream random_;
  PlannedPacket next_;
  // In seconds.
  double time_per_byte_ = 0;
  double mean_on_;
  double mean_off_;
  double end_time_;
  double time_ = 0;
  double burst_end_time_ = 0;
};

}  // namespace stackbond::lab
