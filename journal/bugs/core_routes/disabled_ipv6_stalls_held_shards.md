# A holder without IPv6 kept its shards

**Found by.** A model that wrote none of the code.

**Symptom.** After IPv6 was disabled on a holder's host, the router sent its shards' IPv6 packets to the standbys, which dropped them.
`status` was healthy.

**Cause.** The announcer only logged the refused routes. The probes are IPv4, and returned.

**Fix.** The announcer reports the fault to the gateway's threads. A holder then hands its shards to a fit standby. A standby reports
itself as unfit and held down, so another replaces it and no shard returns to it. The gateway is not ready. The fault ends when the
kernel accepts a link-local test route, because a gateway without a role has no route of its own to try.

**Option that lost.** Reporting the core path as down would drop queued packets, and stop the outage records, in a group that lacks IPv6
on every host.

**Cost.** Shards without IPv6 prefixes move too. `GatewayStatus` has one more optional field.

**Tests.** `ShardRoleTest.*Ipv6*`; `tests/faults/core_routes/disabled_ipv6_stalls_held_shards.py`.
