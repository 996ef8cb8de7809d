# A host that gets its IPv6 address late announces no IPv6 route

**Found by.** A model that wrote none of the code. It is still open.

**Symptom.** A host on a shared network gets its global IPv6 address after its BGP session has started. It takes its shards back, and
no downstream IPv6 packet of theirs arrives. `status` is healthy.

**Cause.** Read, not traced. BIRD selects the IPv6 next hop once, when a session starts. The fix of
[reboot_loses_ipv6_routes.md](reboot_loses_ipv6_routes.md) covers a tentative address, but not a missing one.

**Fix.** None was tried. `format_ipv6_next_hop()` could select the link-local address on a shared network too.

**Test.** `tests/faults/late_ipv6_address_loses_ipv6_routes.py`, expected to fail.
