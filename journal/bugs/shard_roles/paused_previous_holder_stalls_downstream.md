# A gateway that hangs in its handover stalls the shard for over 1 s

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A draining gateway got SIGSTOP just after its successor began to serve. Downstream flows stalled for 1.1 s.
They stalled for 0.6 s before the fix of `late_router_drops_packets_in_drain`.

**Cause:** Read, not traced. The previous holder has the lower MED, so the routers use it until its watchdog withdraws the routes
after 500 ms. Only then does `HolderLink` enter `route_changed`, where `get_silence_deadline` starts another 600 ms.

**Fix:** The 600 ms count from the previous holder's last message, and end at least 300 ms after the route change. A working holder
with nothing to forward finishes within that time, so the protocol is unchanged.

**Cost:** A previous holder that is silent for 600 ms, including those 300 ms, has its remaining packets dropped.

**Tests:** `ShardRoleTest.SilenceOfThePreviousHolderCountsFromBeforeTheRouteChange` and `paused_previous_holder_stalls_downstream`.
