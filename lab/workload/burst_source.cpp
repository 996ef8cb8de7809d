#include "lab/workload/burst_source.h"

#include "lab/checker/events.h"

namespace stackbond::lab {

BurstSource::BurstSource(const Scenario& scenario, Direction direction, const BurstPlan& plan, uint64_t seed)
    : mix_(scenario.traffic.packet_mix[direction]),
      future_steps_(scenario.traffic.steps),
      direction_(direction),
      random_(seed),
      mean_on_(to_seconds(scenario.traffic.burst_on)),
      mean_off_(to_seconds(plan.mean_off)),
      end_time_(to_seconds(scenario.duration)) {
  if (plan.mean_rate <= 0) return;
  time_per_byte_ = 8 / plan.peak_rate;
  // Both periods are memoryless, so a random initial state is the steady state.
  if (mean_off_ == 0) {
    burst_end_time_ = end_time_;
  } else if (random_.draw_uniform() * (mean_on_ + mean_off_) < mean_on_) {
    burst_end_time_ = random_.draw_exponential(mean_on_);
  }
  plan_offered_packet(random_.draw_uniform());
}

void BurstSource::plan_offered_packet(double missing_credit_share) {
  plan_packet(missing_credit_share);
  while (next_.time != Duration::max() && is_packet_omitted()) plan_packet(1);
}

bool BurstSource::is_packet_omitted() {
  for (; !future_steps_.empty() && future_steps_.front().start <= next_.time; future_steps_ = future_steps_.subspan(1))
    offered_percent_ = future_steps_.front().percent[direction_];
  return offered_percent_ < 100 && random_.draw_uniform() * 100 >= offered_percent_;
}

void BurstSource::plan_packet(double missing_credit_share) {
  double percent = random_.draw_uniform() * 100;
  size_t index = 0;
  for (; index + 1 < mix_.size() && percent >= mix_[index].percent; ++index) percent -= mix_[index].percent;
  const size_t size = mix_[index].size;

  double remaining_time = static_cast<double>(size) * time_per_byte_ * missing_credit_share;
  while (time_ < end_time_ && time_ + remaining_time > burst_end_time_) {
    remaining_time -= burst_end_time_ - time_;
    start_next_burst();
  }
  time_ += remaining_time;
  next_ = {.size = static_cast<uint16_t>(size), .flow = static_cast<uint8_t>(random_.draw_index(burst_flow_count))};
  if (time_ < end_time_) next_.time = Duration(static_cast<int64_t>(time_ * 1e6));
}

void BurstSource::start_next_burst() {
  time_ = burst_end_time_ + random_.draw_exponential(mean_off_);
  burst_end_time_ = time_ + random_.draw_exponential(mean_on_);
}

}  // namespace stackbond::lab
