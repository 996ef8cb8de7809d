# Confirming upstream packets by a probe

## Problem

A gateway whose link to the core was down counted 1,729 packets as delivered while the core got 1,130. The kernel accepts a write
whether or not the packet leaves.

## Options

| Option | Verdict |
|---|---|
| Watch the link, the neighbour and the BGP session | One detector per fault, and none for a deleted tunnel device at the core. |
| Confirm when any later probe returns | Wrong: the first probe after an outage would confirm all that was lost in it. |
| A probe per shard | With 16 shards on a thread, 16 probes and 16 writes per iteration. |
| A probe per thread behind each batch; the probes on both sides must return | Chosen. It costs at most one 1,500-byte packet per loop iteration. |

Writes stop after 75 ms of silence. The records wait as they do without a lease, so only those 75 ms are in doubt, and agents resend the rest after a
handover. A claim waits until the previous term's packets have their verdict, since its answer names the next sequence number.

For the same reasons one trunk serves all shards of a thread. Signals and deferral are per shard, and the owner ignores records from any
connection but the shard's current one.

## What was wrong at first

All three made delivered packets `unconfirmed`, and appeared only under load on real processes.

- A probe was lost after 300 ms. An overloaded core is that slow. Now only a later probe, or 3 s, proves a loss.
- Probes that returned together after a stall were forgotten in the poll that judged them, before their packets were settled. A direct test found this one
  after a lab run had shown 168,363 such packets.
- A handover that ended terms did not wait for the probes on their way.

The path index also changed with every missing probe, which could have reordered packets between two routers. Separate probes now search, and packets
change their router only after 300 ms.

## Untrusted totals

A site could report 2^62 lost packets. Downstream totals now explain only packets that an owner has received, and never fall. After a gateway and an
owner have failed together the true total is unknown, so the excess is bounded by 2^28. Upstream skips are bounded by a million per second, and the site's
own queue drops by 2^20 per checkpoint, since nothing at the servers can verify them.

## Listing outages

Two listed intervals were wrong. A crash was listed until the shard's first packet at the standby, so a shard without traffic listed
1,552 ms: the takeover and a timeout of 1 s. The guess had been a slow takeover under load. And a dead link to one of two routers was not listed
at all, because no shard moved and a thread probed only the router that it used.

Each thread now probes through every router, and a standby probes the holder's address from the first sign of a failure. The same crash
lists 239 ms on real processes. Gaps are counted in rounds and dated by send times, so a stalled thread lists nothing.

A gateway cannot see when a router with a dead link turns to its neighbour. A ping of that router through the other would, but a link's
address need not be routed. Listing the whole time without the link would be true and useless. The interval therefore ends after 300 ms, the
time that the routers' required BFD allows.
