# A host without a link-local address announces no IPv6 route

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A host had a global IPv6 address and no link-local one. Every downstream IPv6 packet of its shards was dropped,
and `status` was healthy. That host worked before the fix of `late_ipv6_address_loses_ipv6_routes`. The same loss showed when BIRD
started while IPv6 was disabled, and IPv6 was enabled afterwards.

**Cause:** Read, not traced. `routing_files.cpp` makes every session use the link-local next hop, so BIRD has none. The probes
test only IPv4.

**Possible fix:** Probe IPv6 too, so that such a gateway is not ready.

**Why the earlier fix stays:** BIRD selects one kind of next hop by its configuration, and the plan has no global address of a host.
A late global address can follow any boot with default settings, while a missing link-local address needs a setting that RFC 4291
forbids. `docs/routing.md` and the upgrade steps now require that address, which is no fix.

**Test:** `host_without_link_local_loses_ipv6`, which is expected to fail.
