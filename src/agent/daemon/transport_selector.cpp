#include "agent/daemon/transport_selector.h"

#include <algorithm>

#include "base/timing.h"

namespace stackbond {
namespace {

constexpr Duration min_ping_interval = 250ms;
// For each address family, because only one of them may work. A blocked or failed uplink may be metered.
constexpr Duration max_ping_interval = 5s;
// In this time even a geostationary channel gets the pongs of two pings.
constexpr Duration udp_test_duration = timing::max_channel_round_trip + 2 * min_ping_interval;
constexpr int min_return_pong_count = 4;

}  // namespace

void TransportSelector::enter_state(State state, TimePoint end_time) {
  state_ = state;
  state_end_time_ = end_time;
}

void TransportSelector::handle_silence(TimePoint now) {
  if (state_ != State::udp && state_ != State::returning) return;
  enter_state(State::pinging, now + udp_test_duration);
  silence_start_time_ = last_ping_time_ = now;
}

void TransportSelector::handle_udp_answer(TimePoint now) {
  if (state_ == State::returning) return;
  if (state_ != State::tcp) return enter_state(State::udp);
  if (now - std::exchange(last_pong_time_, now) > udp_test_duration) consecutive_pong_count_ = 0;
  if (++consecutive_pong_count_ >= min_return_pong_count) enter_state(State::returning, now + udp_test_duration);
}

bool TransportSelector::poll(bool is_tcp_answered, TimePoint now) {
  if ((state_ == State::comparing || state_ == State::tcp) && !is_tcp_answered) {
    enter_state(State::dialing);
  } else if (state_ == State::dialing && is_tcp_answered) {
    enter_state(State::comparing, now + udp_test_duration);
  } else if (now >= state_end_time_) {
    enter_state(state_ == State::pinging ? State::dialing : state_ == State::comparing ? State::tcp : State::udp);
  }
  if (now < get_ping_time()) return false;
  last_ping_time_ = now;
  return true;
}

void TransportSelector::handle_ping_sent(bool is_ipv4) {
  are_families_alternating_ = std::exchange(was_last_ping_ipv4_, is_ipv4).value_or(is_ipv4) != is_ipv4;
}

TimePoint TransportSelector::get_deadline() const { return std::min(state_end_time_, get_ping_time()); }

bool TransportSelector::has_recent_pong() const { return last_ping_time_ - last_pong_time_ < udp_test_duration; }

TimePoint TransportSelector::get_ping_time() const {
  if (state_ == State::udp || state_ == State::returning) return no_deadline;
  if (state_ == State::comparing || has_recent_pong()) return last_ping_time_ + min_ping_interval;
  const Duration max_interval = are_families_alternating_ ? max_ping_interval / 2 : max_ping_interval;
  return last_ping_time_ + std::clamp((last_ping_time_ - silence_start_time_) / 8, min_ping_interval, max_interval);
}

}  // namespace stackbond
