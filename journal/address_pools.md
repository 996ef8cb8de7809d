# A site's IPv6 prefix follows from its IPv4 address

The Nth address of a pool has its Nth prefix, now of any length from 48 to 64. Each shard's IPv6 route therefore covers its sites, and the quarantine and the history of the address cover the
prefix too. The record stores only the length. A restore derives it again from the pool, because an owner's claim has only the first /64.

## The agent delegates by DHCPv6

"Without a login" needs a server that learns a new prefix, and a route for each lease. Debian's servers either install no routes or need their configuration rewritten and a reload, which the
agent has no right to do. The part of RFC 8415 that answers IA_PD is about 200 lines, does no I/O, and is fuzzed. It assigns no addresses and accepts no relays. The prefix travels in the
settings document, so the handshake is unchanged and release 0.3.0 keeps its /64.

## Pools without probe addresses

Existing customers have the addresses that each shard reserves for its probes. Moving those reservations would change the probes of running gateways. A pool with `--all-addresses` has
none instead, and needs an ordinary pool in each of its shards.

## Imports without keys

A new row without a key needs an address or a pool. A file with a misspelt name or a lost key column would otherwise add subscribers silently.
