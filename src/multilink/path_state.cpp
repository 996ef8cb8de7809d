#include "multilink/path_state.h"

#include <algorithm>
#include <utility>

namespace stackbond {
namespace {

// Probes keep their shortest interval for this long, which covers the usual replacement of an owner. Then it doubles,
// because it would fill the queue of a very slow channel.
constexpr Duration fastest_probing_time = 1s;
// The interval stays the same up to the resume limit.
constexpr Duration fast_probing_time = 3s;
constexpr Duration min_port_timeout = 250ms;
// A search keeps its first port for the usual replacement of an owner, which needs no other port.
constexpr Duration first_search_port_timeout = 400ms;
// A site with traffic starts its search after about this much silence. An idle one starts later, and catches up.
constexpr Duration usual_search_delay = 300ms;
constexpr Duration unknown_rtt_port_timeout = 900ms;
// The port timeout allows for a second round trip of up to this length.
constexpr Duration max_rtt_allowance = 150ms;
constexpr int max_port_backoff_exponent = 5;
// A bundle that is down must find a working server soon after one exists. After this long it tries half as many.
constexpr Duration fast_search_time = 10s;
constexpr Duration min_relay_duration = 10s;
constexpr Duration max_relay_duration = 640s;
// A failure this soon after a relay period means that direct return is still broken.
constexpr Duration relay_recurrence_time = 3s;

// Around the resume limit a search tries twice as many servers. It then sends about one probe per port anyway.
Duration get_search_port_timeout(Duration elapsed) {
  if (elapsed >= fast_search_time) return 2 * min_port_timeout;
  return elapsed >= 800ms && elapsed < 4s ? min_port_timeout / 2 : min_port_timeout;
}

}  // namespace

void PathState::reset() {
  start_time_ = probe_time_ = no_deadline;
  port_change_count_ = 0;
  has_started_relay_ = false;
}

void PathState::restart_port_search(TimePoint now) {
  if (std::exchange(has_started_relay_, false)) cancel_relay();
  port_time_ = now;
  port_change_count_ = 0;
}

void PathState::start_probing(TimePoint now) {
  if (!is_probing()) start_time_ = probe_time_ = port_time_ = now;
}

void PathState::schedule_probe(Duration min_interval, Duration max_interval, TimePoint now) {
  last_probe_time_ = now;
  if (get_probing_duration(now) > fastest_probing_time) min_interval *= 2;
  if (!probe_budget_.try_acquire_token(now)) min_interval = sustained_probe_interval;
  probe_time_ =
      now + std::max(min_interval, std::min((get_probing_duration(now) - fast_probing_time) / 4, max_interval));
}

TimePoint PathState::get_port_change_time(Duration rtt, bool is_searching, TimePoint silence_start_time) const {
  if (!is_probing()) return no_deadline;
  const TimePoint search_start_time =
      std::min(start_time_ - usual_search_delay, silence_start_time) + usual_search_delay;
  // A search does not wait for the answer, which can still select the earlier port.
  if (is_searching && port_change_count_ > 0)
    return port_time_ + get_search_port_timeout(port_time_ - search_start_time);
  if (is_searching && rtt != Duration::zero())
    return port_time_ + std::max(first_search_port_timeout - (start_time_ - search_start_time), min_port_timeout);
  const Duration timeout =
      rtt == Duration::zero() ? unknown_rtt_port_timeout : rtt + std::min(rtt, max_rtt_allowance) + 100ms;
  // The new port may reach the same dead server, so the backoff starts with the third change.
  const int exponent = std::clamp(port_change_count_ - 1, 0, max_port_backoff_exponent);
  return port_time_ + std::max(timeout, min_port_timeout * (1 << exponent));
}

void PathState::request_relay(TimePoint now) {
  if (now >= relay_end_time_) {
    const bool is_recurrence = now - relay_end_time_ < relay_recurrence_time;
    relay_duration_ = is_recurrence ? std::min(2 * relay_duration_, max_relay_duration) : min_relay_duration;
    has_started_relay_ = !is_recurrence;
  }
  relay_end_time_ = now + relay_duration_;
}

// A direct datagram means that the silence had another cause, such as overload, which relaying worsens. It may have
// waited in the queue of a slow channel, however. The direct ones after it are then missing when a relayed one arrives.
void PathState::handle_arrival(bool is_relayed, bool follows_gap, TimePoint now) {
  const bool was_direct = std::exchange(was_arrival_direct_, !is_relayed);
  if (!is_relayed) return cancel_relay();
  if (was_direct && follows_gap) request_relay(now);
}

void PathState::handle_port_change(Duration rtt, TimePoint now) {
  // A channel that has worked with direct return first tries a new port alone, because relaying worsens an overload.
  if (rtt == Duration::zero() || has_changed_port() || now < relay_end_time_ + relay_recurrence_time)
    request_relay(now);
  port_time_ = probe_time_ = now;
  port_change_count_ = std::min(port_change_count_ + 1, max_port_backoff_exponent + 1);
}

}  // namespace stackbond
