# A router's own connections fall back to the metered uplink

**Found by** a model that wrote none of the code.

**Symptom.** Two modems leased one address. In a fallback, 64 of the router's 64 TCP connections left by the metered one, although
its default route had the higher metric.

**Cause.** `connect()` looks up the route again with the source address. The rules for a shared address then select the first
table for TCP, and all hops for UDP.

**Fix.** While the site has fallen back to an uplink with a shared address, a rule selects the main table for packets from that address
with an ephemeral source port. The channels' destination port is exempt. Replies of the router's TCP services keep the first modem, so that
SSH to it still works in an outage.

**Cost.** In such a fallback, strict reverse-path filtering drops the replies to another program's socket that is bound to another of these
modems. The kernel's reverse-path lookup cannot be told from that of `connect()`. Outside a fallback the rules are unchanged.

**Tests.** `PolicyRoutingTest.OwnConnectionsFromASharedAddressFollowTheFallback`; `tests/faults/agent_host/router_falls_back_to_metered_uplink.py`.
