# A host without a link-local address announces no IPv6 route

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A host had a global IPv6 address and no link-local one. Every downstream IPv6 packet of its shards was dropped,
and `status` was healthy. That host worked before the fix of `late_ipv6_address_loses_ipv6_routes`. The same loss showed when BIRD
started while IPv6 was disabled, and IPv6 was enabled afterwards.

**Cause:** Read, not traced. `routing_files.cpp` makes every session use the link-local next hop, so BIRD has none. The probes
test only IPv4.

**Possible fix:** Probe IPv6 too, so that such a gateway is not ready. At least require the address in the deployment guide.

**Test:** `host_without_link_local_loses_ipv6`, which is expected to fail.
