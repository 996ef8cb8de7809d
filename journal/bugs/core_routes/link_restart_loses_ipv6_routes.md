# A separate link lost its IPv6 routes when it restarted

**Found by.** A model that wrote none of the code.

**Symptom.** After the link was down for 1 s, no downstream IPv6 packet of its host's shards arrived.

**Cause.** The fix of [separate_links_lose_ipv6.md](separate_links_lose_ipv6.md) uses the link-local address, which was tentative when
the session started. A link with a global address that skips the detection had worked before that fix.

**Fix and cost.** Those of [reboot_loses_ipv6_routes.md](reboot_loses_ipv6_routes.md).

**Test.** `tests/faults/core_routes/link_restart_loses_ipv6_routes.py`, which gained the same step.
