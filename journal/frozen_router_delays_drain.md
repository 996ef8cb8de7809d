# A handover waits for a router whose BIRD is frozen

**Found by** a model that wrote none of the code.

**Symptom.** One of two routers' BIRD got SIGSTOP. A drain then delayed downstream packets by about 1.5 s. None was lost.

**Cause.** Since 6b3ea16, any TCP connection on port 179 counts as a BGP session, and the frozen router's kernel still accepts them.
That commit stays, because the bugs that it fixed lost packets.

**Untried fix.** Count only a connection that has received data.

**Test.** `tests/faults/frozen_router_delays_drain.py`, which is expected to fail.
