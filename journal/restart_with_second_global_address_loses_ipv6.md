# A restarted gateway selects an IPv6 next hop that the router cannot reach

This bug is open.

**Found by.** The developer of the [fix for a second global address](second_global_address_loses_ipv6.md), on real processes.

**Symptom.** A host without a link-local address got a second global address, outside the router's prefix, and its gateway restarted.
299 of 299 downstream IPv6 packets were lost, and `status` was healthy. It is a regression: 15c68c6 loses none, because BIRD selects the
next hop there and has not restarted.

**Cause.** A new process selects the newest global address, and does not know the router's prefix.

**Option that lost.** It was not built. The oldest address fails on a host that got the router's prefix last.

**Untried fix.** Send the router an echo request from each global address, and select one that gets a reply.

**Test.** `tests/faults/restart_with_second_global_address_loses_ipv6.py`, which is expected to fail.
