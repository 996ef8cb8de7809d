# A pool or a routed prefix could contain an address of the group

Found by a model that wrote none of the code.

**Symptom.** `--routed-prefixes 10.0.0.0/8`, the same `Framed-Route`, or the IPv6 pool of the manual's own example succeeded. The
gateways then took the hosts' packets for a subscriber's, all sites lost their service, and the ledger lost its quorum.

**Cause.** Only `pool add` had a check, and only for IPv4, the ledger's endpoints and one published address.

**Fix.** `GroupPrefixes` is part of the address allocator, through which every writer goes: `pool add`, `subscriber add`, `set`,
`import`, an Access-Accept and a CoA. It combines three sources, because none is complete alone:

- Servers and gateways register their addresses, published addresses, routers and `private_prefixes` in the ledger.
- `init` lists the plan's addresses in `ctl.toml`, because the guide adds the pool before every process has started.
- The writer's own configuration has the ledger's endpoints and the RADIUS peers.

Loopback, link-local and multicast ranges are refused too. A subscriber can still give up a prefix that it should never have
got, and the allocator skips the address of a host that joined after its pool was added. The gateway's own protection against
such a record is a separate fix.

**Cost.** Two small reads for each command that binds something. `ctl.toml` has a new optional key, which earlier releases
reject.

**Tests.** `Provisioning.RefusesEveryKindOfAddressOfTheGroup`, `Provisioning.ReleasesAndAvoidsTheAddressesOfAHostThatJoinsLater`,
and in `tests/faults`: `routed_prefix_stops_group`, `routed_private_prefix_stops_group`, `routed_prefix_cuts_off_every_gateway`,
`private_pool_stops_group`, `pool_blocks_published_address` and `pool_with_gateway_address_cuts_off_group`.
