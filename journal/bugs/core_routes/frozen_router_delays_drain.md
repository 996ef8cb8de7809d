# A handover waits for a router whose BIRD is frozen

**Found by** a model that wrote none of the code.

**Symptom.** One of two routers' BIRD got SIGSTOP. A drain then delayed downstream packets by about 1.5 s. None was lost.

**Cause.** Since 6b3ea16, any TCP connection on port 179 counted as a BGP session, and the frozen router's kernel still accepts them.
That commit stays, because the bugs that it fixed lost packets.

**Fix.** Only a connection that has received data counts. BFD closes the frozen router's session, and no OPEN message arrives on the next
connection. Every established session has received one, so a handover still waits for a late router and for a backup router.

**Cost.** None is known. Without BFD, the frozen router's session counts until its hold timer expires.

**Tests.** `tests/faults/core_routes/frozen_router_delays_drain.py`. `TcpPeersTest.ListsEstablishedConnectionsWithThePortAtEitherEnd` now expects each
end only after it has received a byte.
