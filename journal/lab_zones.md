# Zones on real processes

## Problem

The lab had no delay, loss or fault between groups of hosts. A review added them from outside, so the checker did not know of a cut and
could not excuse its `unconfirmed` packets. The kernel has no netem.

## Decisions

**A thread relays the frames between zones.** Hosts have the relay's Ethernet address as the neighbour entry for hosts of other zones.
Cuts stay neighbour entries, and filters still see the sender's address, so every other fault combines with zones.

**The relay splits a segmentation-offload frame only around a lost packet.** Dropping whole frames would lose up to 44 packets at once,
and a trunk would see far fewer loss events than 0.1% of its packets. `gso_max_segs 1`, which `fabric_loss` uses, would make every host
segment all its traffic for the whole run, and raise the CPU time that the run measures.

**A zone fault is a set of ordinary faults to the checker.** It records the zone's servers and gateways as faulted, and derives
outages from the same model of links and quorums as before. The stall rule has no new excuse. When only the link between two zones
fails, the gateways of both count as faulted, because either side may be the one that stops serving.

**With zones, the sites' router follows the servers' routes.** Without zones it asks only whether a server runs and is not draining. A
zone that is cut off still reaches the sites, so it would stay in rotation whatever the product announces. The labs without zones
should use the routes too. That is not done, because the timing of the existing fault tests depends on the present rule.

**Zones are consecutive ranges of indexes,** as in the review's scenarios, so that their results compare.

## First result

Measured on real processes, before the lease knew zones: 6 servers, 4 gateways and 12 sites in two zones 30 ms apart. After a crash of zone
0, two sites never resumed, and the checker reported them. Half of the delivered bytes crossed between the zones.
