# Stateless forwarding

## Problem

A channel's datagrams can reach another server at any time, after NAT rebinding, ECMP rehashing or a crash.

| Option | Verdict |
|---|---|
| An L2F session at each ingress server | Not built. Every move would need a new join. |
| Redirect all channels to the owner | Not built. It gives up the single published address. |
| The clear header names the owner | Chosen. |

## What building it showed

Figures are measured on real processes.

- **The same mechanism finds a new owner.** A datagram for a dead owner goes to the coordinator, and the new owner answers with
  an announcement. Nobody stores a site's addresses. After a crash among 40,000 sites, the 1,669 orphans had their new term
  after 473 ms at the median and 1,077 ms at most; an idle site waits for its next keepalive.
- **A random source port is the failover of a channel.** No server has to be told.
- **64% of upstream datagrams are forwarded** in `busy_hour.toml --scale 0.02` (3.70 of 5.82 million), against 96% for an owner
  chosen at random. A bonus of 1% per local channel is enough, and the servers still held 33 or 34 bundles each. Direct return
  kept all but 392 of 22 million downstream datagrams out of the tunnels.
- **`max_channels` does not fit a stateless ingress.** It cannot tell a real channel from a forged one, so a table filled on
  first sight could be used up by anyone. A datagram without a slot goes to the owner, comes back if it is authentic, takes a
  slot, and is forwarded again. Carrying the datagram along means that neither side holds it, and none is lost.
- **Tunnels batch poorly in a large group.** With 24 servers, a worker forwards only a few datagrams per millisecond to 23
  peers, so most tunnel datagrams hold one record. The cost table assumed full batches.
- **Under overload the fallback adds load.** Late answers look like a dead ingress, so agents change ports and ask for relayed
  replies: one saturated run had 78,000 moves and 2.7 million relayed datagrams. See [overload.md](overload.md).

## Limit

An announcement returns on the channel that asked. A site whose channels each work in one direction only cannot learn of a new
owner (random seed 503979).
