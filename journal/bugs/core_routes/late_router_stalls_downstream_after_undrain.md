# A late router delayed downstream packets by 1.5 s after `undrain`

**Found by** a model that wrote none of the code.

**Symptom.** One of two routers got its BGP updates 0.7 s late. The return of the shards delayed downstream packets by 1.56 s.

**Cause.** Since 6b3ea16 the forwarding waits for every router with a session. The route probes still ended with the takeover's outage,
which ignores a router that returns no link probe. So the forwarding lasted until its timeout.

**Fix.** The route probes continue while the forwarding depends on them. The delay is 0.74 s.

**Cost.** None.

**Tests.** `StaleRouterTest.ForwardingEndsOnceALateRouterWithASessionReturnsItsFirstProbe` and
`tests/faults/core_routes/late_router_stalls_downstream_after_undrain.py`.
