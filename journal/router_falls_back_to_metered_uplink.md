# A router's own connections fall back to the metered uplink

**Found by** a model that wrote none of the code.

**Symptom.** Two modems leased one address. In a fallback, 64 of the router's 64 TCP connections left by the metered one, although
its default route had the higher metric.

**Cause.** `connect()` looks up the route again with the source address. The rules for a shared address then select the first
table for TCP, and all hops for UDP.

**Suggested fix.** Let those rules select the fallback's hop during a fallback.

**Test.** `tests/faults/router_falls_back_to_metered_uplink.py`, which is expected to fail.
