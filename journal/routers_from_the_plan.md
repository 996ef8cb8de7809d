# Writing the routers' side from the plan

## Problem

A group that followed the 0.2.0 guide had one router, a TUN port, and BIRD files that were edited by hand. A site could connect
to the ledger, the management ports and the router's BGP port through its bundle. Sites of two gateways could not reach each
other, and a routed prefix was either not announced or looped. No test had an Internet host, a second gateway with a pool, or IPv6.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where BIRD's files come from | `init` generates them, for hosts and routers. | Templates with definitions to edit: they cannot express a varying number of routers, or one tunnel per gateway. |
| The router's neighbours | One session per host, with a filter for that host's roles. Adding a host takes `birdc configure`. | A neighbour range needs no change, but lets any server announce any pool, and cannot name a gateway's Geneve device. |
| The standby's preference | Its AS path is prepended three times. | MED also works, but is not passed on to a second tier. Route metrics in one kernel table: a 0.2.0 `bird.conf` would export both routes alike, and ECMP would split a shard. |
| A failed router, seen from a host | The routers announce a default route, and BFD removes it. | VRRP is one more daemon, and slower. |
| The private ports | Gateways drop by destination, BGP binds to the private address, and the router filters the uplinks' path. | A firewall on each host costs a netfilter hook per site datagram, and servers' packet sockets bypass it anyway. |
| The quick start's private addresses | Loopback, so there is nothing to filter. | A plaintext ledger on a reachable address, as in the former hand-written example. |
| A plaintext ledger in an existing file | A warning | A refusal would stop groups that followed the 0.2.0 manual. |

## BFD

With 100 ms x 4, a router withdrew a silent host after 320 to 420 ms. With 50 ms x 4, one run took 189 ms, and the ledger recorded an outage of 189 ms for
a crashed host and 115 ms for a crashed process (real processes, on a machine that was busy with builds). A multiplier of 5 would leave 50 ms of the
300 ms for the router's own work, which grows with the number of routed prefixes.

## What the tests with real routers found

Each of these passed the lab, whose core is a model:

- A gateway without BGP stayed the standby of 22 of 32 shards, and `status` had no warning.
- A handover after a dead core link listed no outage, although 61 downstream packets were lost in the link.
- `ledger restore` took the port of a gateway's second thread for a silent process.
- The agent could not add an uplink's IPv6 default route a second time if its gateway had a global address: Linux resolves the
  gateway in the route's own table, and met the throw route there.
- A Linux router dropped the standbys' probes from its Geneve devices: on a device without an address, `rp_filter = 2` is as
  strict as 1. It also refused an IPv6 route over two such devices, which BIRD built while two gateways announced a prefix alike.
  BIRD deletes and adds an IPv6 route without a next hop, which probably lost one packet in a handover; with a next hop, none was lost.
- Debian's kernel 6.1 refused a BPF loop that a newer kernel accepted. Only a virtual machine shows that.

## Wrong guesses

- Two routers seemed to need no session between them, because each has one with every host. When one lost its link to a holder,
  it sent the shard's packets to the standby for good, while the holder's probes returned through the other router: 22,203
  packets were lost in 57 s. Internal BGP makes it prefer the holder's shorter path through the other router. Forwarding from the standby
  to the holder would work with any routers, but puts a second data path into the gateway for a fault that routing solves.
- A router failure seemed to lose 22 uncounted upstream packets. The test had silenced the router's uplink before its other
  interfaces, so those packets had reached the core. It now silences all of them in one transaction.
- The upgrade seemed to lose 45 uncounted packets. The backlog of the 7 s stall had overflowed the test's own socket.
- With sessions between the routers, a prefix that both lose at once loops between them for a few milliseconds. One packet of a
  stream expired that way when a holder's BIRD stopped. Only the routers count it.
