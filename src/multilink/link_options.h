#pragma once

#include "base/time.h"

namespace stackbond {

enum class QueueDiscipline { fair, fifo };

// A backup channel carries payload only when all others are down, a metered one only when they are saturated. A
// rationed one is ahead of its data cap. It ranks below backup, and limits transfers to the link's rationed rate.
enum class ChannelPolicy { normal, metered, backup, rationed };

// A sender abandons a repeatedly lost packet no sooner than this after it first sent the packet in the current term.
inline constexpr Duration repair_deadline = 800ms;
// While channels work, no packet stays queued for longer than this, even if its flow is shrinking. It keeps the backlog
// of an outage up to the resume limit.
inline constexpr Duration max_queue_delay = 3s;
// A channel becomes slow when its delay exceeds the fastest one's by the first value, until it is below the second.
inline constexpr Duration slow_entry_skew = 70ms;
inline constexpr Duration slow_exit_skew = 55ms;
// A channel counts as live for loss detection until nothing has arrived on it for this long.
inline constexpr Duration channel_live_timeout = 30s;

// Settings of one end of a bundle. None of them describes a channel's rate or delay.
struct LinkOptions {
  // How long a gap may block a later packet, counted from that packet's arrival.
  Duration gap_timeout = 1s;
  // How long a packet of a bulk flow may wait for the following ones, so that they share datagrams and system calls.
  // Any other packet ends the wait. 0 disables it.
  Duration batch_delay = 8ms;

  // It is set at the agent, which tells the owner.
  QueueDiscipline queue_discipline = QueueDiscipline::fair;

  friend bool operator==(const LinkOptions&, const LinkOptions&) = default;
};

}  // namespace stackbond
