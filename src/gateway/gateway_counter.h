#pragma once

#include "base/counters.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(GatewayCounter, claims_accepted, claims_rejected, stale_epoch_records, sequence_errors,
                     upstream_packets, core_packets_received, downstream_packets, unknown_destination_packets,
                     oversized_packets, core_port_dropped_packets, misrouted_packets, forwarded_packets, takeovers,
                     handovers, shards_lost, trunk_dropped_packets, private_destination_packets, link_scope_packets,
                     flood_dropped_packets);

}  // namespace stackbond
