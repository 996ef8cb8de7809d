# A handover does not wait for a router whose default route is a backup

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** One of two routers announced its default route with a longer AS path, and followed a drain 0.6 s late. About 300
downstream packets were lost. The fix of `stale_router_delays_drain` had caused this.

**Cause:** The plain-IP port concluded that a router outside the kernel's default route has no BGP session. BIRD installs only the
best routes there.

**Fix:** For a handover, such a router lacks a session only if the kernel's socket diagnostics also list no TCP connection with it on
port 179. The gateway's health still uses the default route alone, because the kernel of a frozen BIRD accepts connections.

**Option that lost:** Waiting for every router would delay each handover by 1.5 s while one is down, which breaks MAINT-1.

**Cost:** Two socket dumps every 100 ms, outside the packet threads, while one of several routers is missing from the default route.
A router whose BIRD is frozen can delay a handover's downstream packets by 1.5 s.

**Not covered:** A backup router still has only 120 ms to follow if its session uses another port or address, or if the host's kernel
lacks `tcp_diag`.

**Tests:** `RouterSelectionTest.HandoverWaitsForALateBackupRouter`, `TcpPeersTest.*` and `backup_router_drops_packets_in_drain`.
