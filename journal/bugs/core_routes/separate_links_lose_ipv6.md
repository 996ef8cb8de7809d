# No downstream IPv6 packet arrived over separate links

**Found by.** A model that wrote none of the code.

**Symptom.** With the separate links of `docs/routing.md`, the router had no IPv6 route of any host. `status` was healthy.

**Cause.** The IPv4 sessions carry the IPv6 routes. BIRD takes their next hop from the link's global IPv6 address, and such a link has
none. A private network without IPv6 had the same defect, also between the routers.

**Fix.** `init` writes `next hop address fe80::1` at both ends of a separate link, and for every session if `private_prefixes` has no
IPv6 prefix. BIRD replaces any link-local value with the link's own link-local address.

**Option that lost.** IPv6 addresses in the plan's `links` would leave existing plans broken.

**Cost.** Another router must accept a next hop without a global address. The probes remain IPv4, so `status` does not show a router
that rejects IPv6 routes.

**Tests.** `InitTest.UsesLinkLocalNextHopsInEverySession`; `tests/faults/core_routes/separate_links_lose_ipv6.py`.
