#pragma once

#include "base/time.h"

namespace stackbond {

enum class QueueDiscipline { fair, fifo };

// A backup channel carries payload only when all others are down, a metered one only when they are saturated.
enum class ChannelPolicy { normal, metered, backup };

// Settings of one end of a bundle. None of them describes a channel's rate or delay.
struct LinkOptions {
  // How long a gap may block a later packet, counted from that packet's arrival.
  Duration gap_timeout = 1s;
  // Set at the agent, which tells the owner.
  QueueDiscipline queue_discipline = QueueDiscipline::fair;
};

}  // namespace stackbond
