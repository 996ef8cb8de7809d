#pragma once

#include <map>

#include "base/ids.h"
#include "base/random.h"
#include "base/timing.h"

namespace stackbond {

// The state of the private network, as one server sees it.
struct NetworkCongestion {
  static constexpr int max_level = 5;

  // Trunks yield to a full link, but the datagrams with which stalled sites search for service have no congestion
  // control. Returns whether one of those may enter the private network.
  [[nodiscard]] bool draw_admission(RandomSource& random) const {
    return level == 0 || random.generate_uint64() % (1U << level) == 0;
  }

  // 0 without congestion. Each level halves the admitted datagrams.
  int level = 0;
  // The highest since the level was 0, or 0 at that level.
  Duration round_trip{};

  friend bool operator==(const NetworkCongestion&, const NetworkCongestion&) = default;
};

// Finds a standing queue in the private network from the round trips of the heartbeats (journal/congested_links.md).
class CongestionMonitor {
 public:
  void add_round_trip(ServerId peer_id, Duration round_trip);
  // Returns whether get_congestion() has changed. `peer_count` is that of the other active members.
  bool update_congestion(size_t peer_count, TimePoint now);
  [[nodiscard]] const NetworkCongestion& get_congestion() const { return congestion_; }

 private:
  // The lowest of each peer in the current round. A pause delays only some answers, and a queue all of them.
  std::map<ServerId, Duration> round_trips_;
  TimePoint round_end_time_ = distant_past;
  // Without a queue. It starts at the limit for zones, and rises slowly, so that it follows a longer route.
  Duration base_round_trip_ = 30ms;
  bool was_round_late_ = false;
  NetworkCongestion congestion_;
};

}  // namespace stackbond
