# An address that has left the link stays the IPv6 next hop

**Found by** a model that wrote none of the code.

**Symptom** (GATEWAY-12). A gateway without a link-local address started beside a second global address. That address then moved to `lo`,
which is the README's workaround. 299 of 299 downstream IPv6 packets were still lost. None was lost if the address was deleted.

**Cause.** Since fc020a2, `NextHopSelector::find_global_address` keeps `current_address` while any interface of the host has it.

It was not run with 15c68c6.

**Fix.** [planned_next_hops.md](../../planned_next_hops.md)

**Test.** `tests/faults/core_routes/moved_address_stays_ipv6_next_hop.py`.
