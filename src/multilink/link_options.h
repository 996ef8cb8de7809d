#pragma once

#include "base/time.h"

namespace stackbond {

enum class QueueDiscipline { fair, fifo };

// A backup channel carries payload only when all others are down, a metered one only when they are saturated. A
// rationed one is ahead of its data cap. It ranks below backup, and limits transfers to the link's rationed rate.
enum class ChannelPolicy { normal, metered, backup, rationed };

// What a channel carries if its delay exceeds that of the fastest channel by more than about 60 ms.
//   late_binding      Payloads that receive their sequence numbers after they have arrived.
//   earliest_arrival  Numbered packets from deep in the queue. Every flow then has the delay of that channel.
enum class Scheduling { late_binding, earliest_arrival };

// A sender abandons a repeatedly lost packet no sooner than this after it first sent the packet in the current term.
inline constexpr Duration repair_deadline = 800ms;
// A channel counts as live for loss detection until nothing has arrived on it for this long.
inline constexpr Duration channel_live_timeout = 30s;

// Settings of one end of a bundle. None of them describes a channel's rate or delay.
struct LinkOptions {
  // How long a gap may block a later packet, counted from that packet's arrival.
  Duration gap_timeout = 1s;
  // How long a packet of a bulk flow may wait for the following ones, so that they share datagrams and system calls.
  // Any other packet ends the wait. 0 disables it.
  Duration batch_delay = 8ms;

  // The remaining options are set at the agent, which tells the owner.
  QueueDiscipline queue_discipline = QueueDiscipline::fair;
  Scheduling scheduling = Scheduling::late_binding;
  // Sends each packet of a sparse flow, such as a call, on the two fastest channels, so that a loss costs it no repair
  // round trip. It is off because it doubles the bytes and datagrams of those flows. Turn it on for calls over lossy
  // unmetered channels (journal/sparse_flow_duplication.md).
  bool duplicates_sparse_flows = false;

  friend bool operator==(const LinkOptions&, const LinkOptions&) = default;
};

}  // namespace stackbond
