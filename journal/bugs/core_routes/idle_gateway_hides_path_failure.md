# A gateway without a role shows as `ready` while its path is broken

This bug is fixed only in part.

**Found by.** The developer of [idle_gateway_stays_not_ready.md](idle_gateway_stays_not_ready.md), as the cost of that fix.

**How it showed.** A temporary standby lost its BIRD, or the router's tunnel to it went down. 12 s after its role had ended,
`show gateways` said `ready`.

**Cause.** The core routes no address to a gateway without a role, so it sends no probe, and its last result expires after 10 s.

**Fix.** The result does not expire while the host lacks the default route that BIRD had installed. That covers the faults that end
the BGP sessions while BIRD can remove the route.

**Still open.** A fault that leaves that route in place, and any fault that starts while the gateway has no role. No shard is handed to such a
gateway while the holder works, because a standby must first prove its path.

**Options that lost.** Neither was built. An idle gateway that announces a shard's probe address would take the probes of the real
standby. A probe address for each gateway needs addresses that existing pools may have given to subscribers.

**Cost.** The Geneve and TUN ports also read the default route every 100 ms.

**Tests.** `ShardLeaseTest.PathFailureOfAGatewayWithoutARoleLastsUntilItsDefaultRouteReturns`; `tests/faults/core_routes/idle_gateway_hides_stopped_bird.py`;
`tests/faults/core_port/idle_gateway_hides_broken_tunnel.py`, expected to fail.
