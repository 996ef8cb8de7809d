#include "lab/link_pair/bbr_flow.h"

#include <cmath>

namespace stackbond::lab {
namespace {

constexpr double startup_gain = 2.885;
constexpr std::array phase_gains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
constexpr double pacing_share = 0.99;
constexpr double min_window = 4;
constexpr int max_plateau_round_count = 3;
constexpr Duration min_rtt_lifetime = 10s;
constexpr Duration probe_rtt_duration = 200ms;
constexpr Duration max_aggregation_time = 100ms;

}  // namespace

BbrFlow::BbrFlow(FlowNetwork& network, Side sender, uint64_t seed, Transport transport)
    : BulkFlow(network, sender, transport),
      random_(seed),
      current_{.ack_time = network.get_time(), .acked_send_time = network.get_time()},
      min_rtt_time_(network.get_time()) {
  send_segments();
}

void BbrFlow::send_segments() {
  const TimePoint now = get_network().get_time();
  while (has_window(window_) && next_send_time_ <= now) {
    double count = 0;
    for (; count < get_burst_size() && has_window(window_); ++count) {
      snapshots_.push_back(current_);
      send_segment();
    }
    if (pacing_rate_ > 0) next_send_time_ = now + Duration(std::lround(count / pacing_rate_ * 1e6));
  }
  if (!has_window(window_) || std::exchange(is_send_scheduled_, true)) return;
  get_network().schedule_action(next_send_time_, [this] {
    is_send_scheduled_ = false;
    send_segments();
  });
}

void BbrFlow::handle_ack(const Ack& ack) {
  const bool is_new_round = update_rate(ack);
  update_aggregation(ack);
  if (mode_ == Mode::probe_bandwidth) update_phase(ack);
  update_startup(is_new_round);
  update_min_rtt(ack.rtt);
  const double rate = get_rate() * get_pacing_gain() * pacing_share;
  pacing_rate_ =
      mode_ == Mode::startup ? std::max({rate, pacing_rate_, startup_gain * 10 / to_seconds(ack.rtt)}) : rate;
  update_window(ack);
}

void BbrFlow::handle_timeout() { snapshots_.clear(); }

bool BbrFlow::update_rate(const Ack& ack) {
  const TimePoint now = get_network().get_time();
  const Snapshot sent = snapshots_[ack.segment_count - 1];
  snapshots_.erase(snapshots_.begin(), snapshots_.begin() + static_cast<ptrdiff_t>(ack.segment_count));
  current_ = {.acked_end = get_acked_end(), .ack_time = now, .acked_send_time = now - ack.rtt};
  const Duration interval = std::max(now - sent.ack_time, current_.acked_send_time - sent.acked_send_time);
  const double rate = static_cast<double>(current_.acked_end - sent.acked_end) / to_seconds(interval);

  const double previous_rate = get_rate();
  const bool is_new_round = sent.acked_end >= round_end_;
  if (is_new_round) {
    round_end_ = get_acked_end();
    ++round_count_;
    round_rates_[round_count_ % round_rates_.size()] = 0;
    round_aggregations_[round_count_ % round_aggregations_.size()] = 0;
  }
  double& round_rate = round_rates_[round_count_ % round_rates_.size()];
  round_rate = std::max(round_rate, rate);
  if (get_acked_end() <= limited_end_ && get_rate() < previous_rate) round_rate = previous_rate;
  return is_new_round;
}

void BbrFlow::update_aggregation(const Ack& ack) {
  const TimePoint now = get_network().get_time();
  double expected_count = get_rate() * to_seconds(now - aggregation_start_time_);
  if (aggregation_count_ <= expected_count) {
    aggregation_start_time_ = now;
    aggregation_count_ = expected_count = 0;
  }
  aggregation_count_ += static_cast<double>(ack.segment_count);
  double& aggregation = round_aggregations_[round_count_ % round_aggregations_.size()];
  aggregation = std::max(aggregation, std::min(aggregation_count_ - expected_count, window_));
}

void BbrFlow::update_phase(const Ack& ack) {
  const TimePoint now = get_network().get_time();
  const double gain = phase_gains[phase_];
  const double flight_size = get_flight_size() + static_cast<double>(ack.segment_count);
  bool is_complete = now - phase_start_time_ > min_rtt_;
  if (gain > 1) is_complete = is_complete && (ack.has_loss || flight_size >= get_target_window(gain));
  if (gain < 1) is_complete = is_complete || flight_size <= get_target_window(1);
  if (!is_complete) return;
  phase_ = (phase_ + 1) % phase_gains.size();
  phase_start_time_ = now;
}

void BbrFlow::update_startup(bool is_new_round) {
  if (mode_ == Mode::startup && is_new_round) {
    if (get_rate() >= 1.25 * plateau_rate_) {
      plateau_rate_ = get_rate();
      plateau_round_count_ = 0;
    } else if (++plateau_round_count_ >= max_plateau_round_count) {
      mode_ = Mode::drain;
    }
  }
  if (mode_ == Mode::drain && get_flight_size() <= get_target_window(1)) start_gain_cycle();
}

void BbrFlow::update_min_rtt(Duration rtt) {
  const TimePoint now = get_network().get_time();
  const bool has_expired = now - min_rtt_time_ > min_rtt_lifetime;
  if (rtt < min_rtt_ || has_expired) {
    min_rtt_ = rtt;
    min_rtt_time_ = now;
  }
  if (has_expired && mode_ != Mode::probe_rtt) {
    mode_ = Mode::probe_rtt;
    saved_window_ = window_;
    probe_end_time_ = no_deadline;
  }
  if (mode_ != Mode::probe_rtt) return;
  limited_end_ = get_next_segment() + 1;
  if (probe_end_time_ == no_deadline && get_flight_size() <= min_window) {
    probe_end_time_ = now + probe_rtt_duration;
    probe_round_ = round_count_;
    round_end_ = get_acked_end();
  } else if (now > probe_end_time_ && round_count_ > probe_round_) {
    min_rtt_time_ = now;
    window_ = saved_window_;
    mode_ = Mode::startup;
    if (plateau_round_count_ >= max_plateau_round_count) start_gain_cycle();
  }
}

void BbrFlow::update_window(const Ack& ack) {
  const double grown_window = window_ + static_cast<double>(ack.segment_count);
  if (mode_ == Mode::probe_rtt) {
    window_ = min_window;
  } else if (mode_ == Mode::startup) {
    if (window_ < get_target_window(startup_gain)) window_ = grown_window;
  } else {
    const double aggregation =
        std::min(std::ranges::max(round_aggregations_), get_rate() * to_seconds(max_aggregation_time));
    window_ = std::min(grown_window, get_target_window(mode_ == Mode::drain ? startup_gain : 2) + aggregation);
  }
  window_ = std::min(window_, max_window);
}

// The cycle starts at any phase except the one that drains.
void BbrFlow::start_gain_cycle() {
  mode_ = Mode::probe_bandwidth;
  phase_ = (2 + random_() % (phase_gains.size() - 1)) % phase_gains.size();
  phase_start_time_ = get_network().get_time();
}

double BbrFlow::get_pacing_gain() const {
  if (mode_ == Mode::startup) return startup_gain;
  if (mode_ == Mode::drain) return 1 / startup_gain;
  return mode_ == Mode::probe_bandwidth ? phase_gains[phase_] : 1;
}

// Segmentation offload sends a millisecond's worth at once.
double BbrFlow::get_burst_size() const { return std::clamp(std::floor(pacing_rate_ / 1000), 2.0, 44.0); }

double BbrFlow::get_target_window(double gain) const {
  return std::ceil(gain * get_rate() * to_seconds(min_rtt_)) + 3 * get_burst_size();
}

}  // namespace stackbond::lab
