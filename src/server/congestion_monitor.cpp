#include "server/congestion_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace stackbond {
namespace {

constexpr Duration congestion_round_duration = 5 * timing::heartbeat_interval;
// A full trunk keeps its round trip below this by itself.
constexpr Duration max_network_queue_delay = 70ms;
constexpr Duration max_base_rise_per_round = 2ms;

}  // namespace

void CongestionMonitor::add_round_trip(ServerId peer_id, Duration round_trip) {
  Duration& lowest = round_trips_.try_emplace(peer_id, round_trip).first->second;
  lowest = std::min(lowest, round_trip);
}

bool CongestionMonitor::update_congestion(size_t peer_count, TimePoint now) {
  if (now < round_end_time_) return false;
  round_end_time_ = now + congestion_round_duration;
  std::vector<Duration> round_trips;
  for (const auto& [peer_id, round_trip] : std::exchange(round_trips_, {})) round_trips.push_back(round_trip);
  std::ranges::sort(round_trips, std::greater());
  // One slow peer among several is no sign of congestion, and neither is silence.
  const size_t index = peer_count > 1 ? 1 : 0;
  const bool has_sample = index < round_trips.size();
  const Duration round_trip = has_sample ? round_trips[index] : Duration::zero();
  if (has_sample) base_round_trip_ = std::min(round_trip, base_round_trip_ + max_base_rise_per_round);

  const NetworkCongestion previous = congestion_;
  const bool is_late = round_trip > base_round_trip_ + max_network_queue_delay;
  // After a pause of this server, the first round can consist of old answers.
  if (std::exchange(was_round_late_, is_late) && is_late) {
    congestion_ = {std::min(previous.level + 1, NetworkCongestion::max_level),
                   std::max(previous.round_trip, round_trip)};
  } else if (!is_late) {
    congestion_ = previous.level > 1 ? NetworkCongestion{previous.level - 1, previous.round_trip} : NetworkCongestion{};
  }
  return congestion_ != previous;
}

}  // namespace stackbond
