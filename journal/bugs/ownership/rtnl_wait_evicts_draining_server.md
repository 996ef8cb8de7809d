# A wait for the RTNL lock evicted a draining server

**Found by** reading a CI log, in which 187 ms passed between a server's "draining" and the withdrawal of its route. That usually takes under 1 ms.

**Cause.** A route change waits for the kernel's RTNL lock, which any change of any interface holds, in any namespace. The control thread made that change,
and answered no heartbeat meanwhile. After 250 ms the peers evicted the server, so its drain became a failover. The
[gateway's fix](../core_routes/rtnl_wait_withdraws_routes.md) had covered only the watchdog, because a gateway changes its routes on a thread that does nothing urgent.

**Fix.** `PublishedRouteAnnouncer` makes the changes on a thread of its own. That thread runs only when the control thread asks, so the watchdog still withdraws
the routes of a server whose control thread hangs.

**Cost.** One thread per server, which wakes ten times a second.

**Tests.** `UpdateThreadTest`. `tests/faults/ownership/rtnl_wait_evicts_draining_server.py` is a long script: with route changes of 1 s, the server was evicted
in 3 of 3 runs and lost up to 2 packets, and now in 0 of 4.
