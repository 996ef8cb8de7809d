# A router with a revoked key fell back during a gateway outage

**Found by** a model that wrote none of the code, in the fix of `resumed_site_never_falls_back.md`.

**Cause.** The agent took `no_gateway` as proof that it may join, but an owner gave that reason before it checked the key.

**Fix.** An owner checks the key first. Servers of 15c68c6 do not, so `no_gateway` now ends only a suspension, and no other refusal.
[A later fix](restarted_resumed_site_never_falls_back.md) stores the reason.

**Tests.** `OutageTimerTest.GatewayOutageDoesNotUnblockAnUnknownOrRemovedSubscriber`, `tests/faults/agent_host/replaced_router_falls_back.py`.
