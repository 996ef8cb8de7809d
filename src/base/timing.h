#pragma once

// The root intervals of the protocol, and the timeouts that several components share. A component derives its own
// timeouts from these, next to their use.

#include "base/time.h"

namespace stackbond::timing {

// The promised limits: a join has an answer, and a bundle that has lost its service has it again.
inline constexpr Duration join_limit = 1s;
inline constexpr Duration resume_limit = 3s;
// The longest round trip of a channel for which the limits hold. A geostationary channel has about 620 ms.
inline constexpr Duration max_channel_round_trip = 700ms;
// The interval of heartbeats and of workers' status reports. A working host also answers a request within it.
inline constexpr Duration heartbeat_interval = 50ms;

// A server that has answered no heartbeat for this long is evicted.
inline constexpr Duration silence_timeout = 5 * heartbeat_interval;
// A worker or a trunk that has made no progress for this long counts as unavailable.
inline constexpr Duration progress_timeout = silence_timeout + heartbeat_interval;
// The ledger normally commits well within this time.
inline constexpr Duration commit_timeout = 20 * heartbeat_interval;
// A bundle that has made no progress for this long moves to another owner.
inline constexpr Duration stall_timeout = resume_limit / 3;
// Reports of such a stall are repeated at this interval.
inline constexpr Duration stall_report_interval = stall_timeout / 4;
// A stall is reported from this duration on, which leaves one interval for noticing it and for the move.
inline constexpr Duration min_reported_stall = stall_timeout - stall_report_interval;
// Under overload, silence_timeout and stall_timeout grow by at most this.
inline constexpr Duration max_overload_extension = resume_limit / 2;

static_assert(max_channel_round_trip + silence_timeout < join_limit,
              "a join on the slowest channel must have time for repeats");
static_assert(2 * silence_timeout <= stall_timeout,
              "an eviction must move a failed server's bundles before a stall does");
static_assert(stall_timeout + 2 * max_channel_round_trip < resume_limit,
              "a stalled bundle needs one round trip for the announcement and one for its packets");
static_assert(silence_timeout + max_overload_extension + max_channel_round_trip < resume_limit,
              "an orphan must resume in time under overload");

}  // namespace stackbond::timing
