#pragma once

#include "base/counters.h"

namespace stackbond {

// The values of these enumerations are wire format: append only.

// Why a packet was not delivered.
//   passed         Every live channel had passed the gap.
//   gap_timeout    The gap blocked a later packet for gap_timeout.
//   owner_failure  The packet was in flight at an owner that lost the bundle.
//   no_owner       The gateway had no owner to send the packet to.
//   core_port      The gateway's core port rejected the packet, or its site sent far beyond its window.
//   unconfirmed    The packet may have been delivered; a site lost power or a gateway failed.
//   source_address The packet did not have the subscriber's source address. Not part of the loss counter.
//   rate_plan      The upstream packet exceeded the subscriber's rate plan.
//   ignored        No traffic for the core, and in no counter: a packet for the site's own link, one that a
//                  restriction forbids, or more skipped sequence numbers than a site can have used.
STACKBOND_NAMED_ENUM(LossReason, passed, gap_timeout, owner_failure, no_owner, core_port, unconfirmed, source_address,
                     rate_plan, ignored);

// Why a channel's join was refused. `timeout` means that the group could not decide in time, as during a failover.
STACKBOND_NAMED_ENUM(RefusalReason, server_full, channel_limit, no_address, no_quorum, unknown_subscriber,
                     removed_subscriber, no_gateway, timeout, suspended_subscriber, unsupported_version);

// Why a datagram was dropped.
STACKBOND_NAMED_ENUM(DropReason, malformed, unsupported_version, forged, replayed, stale_term, unknown_bundle,
                     hop_limit, overload);

}  // namespace stackbond
