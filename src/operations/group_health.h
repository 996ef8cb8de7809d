#pragma once

// The one health model of a group. `status`, the web page and the alerts show its result.

#include "base/counters.h"
#include "operations/group_observation.h"

namespace stackbond::ctl {

// docs/monitoring.md explains each code, and packaging/monitoring/alerts.yml has a rule for each that is no notice.
STACKBOND_NAMED_ENUM(ProblemCode, ledger_unavailable, no_server, no_site_connected, shard_unserved, pool_unrouted,
                     gateway_full, bundles_orphaned, sites_offline, carrier_outage, process_down, process_not_ready,
                     shard_unreachable, shard_unprotected, ledger_member_down, bgp_session, core_path,
                     pool_without_gateway, no_free_address, no_room, no_failover_capacity, server_overloaded,
                     gateway_overloaded, flood, radius, lossy_site, maintenance);

// With a critical problem, subscribers are without service. A notice is the result of an operator's command,
// or may be no fault of the group.
STACKBOND_NAMED_ENUM(Severity, critical, warning, notice);

Severity get_severity(ProblemCode code);

// Returns the JSON object of `status`. Its "problems" are objects with "code", "severity", "subject" and "message",
// the most severe first. A message is also a label of a metric, so it has no figure that changes while the problem
// lasts.
Json assess_group(const GroupObservation& observation);

// Returns "spare_bundles", the number of further bundles that `servers` admit, and "tolerated_server_failures", the
// number of the largest servers that may fail while the rest can own `bundle_count` bundles.
Json compute_capacity(const Json& servers, uint64_t bundle_count);

// Returns the Prometheus text format of the result of assess_group().
std::string format_health_metrics(const Json& health);

}  // namespace stackbond::ctl
