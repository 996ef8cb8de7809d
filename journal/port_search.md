# Searching for a working ingress server

## Problem

A channel reaches another server by changing its source port. The agent waited a round trip plus 250 ms before each change, so
a geostationary site made about one attempt per second, and missed the 3 s when two or three attempts failed. The simulator
had excused that. All figures are simulated.

| Option | Result |
|---|---|
| Send every probe from several ports | Not built. It multiplies the probes of every orphan, and the owner, which replies to the newest address, would alternate between them. |
| Change the port every 250 ms without waiting, keep the last seven open, and continue from the first that gets an answer | Chosen. A satellite channel has three attempts in flight, at no extra datagram. A DSL channel behaves as before. |
| Return to any port that receives an authentic datagram | Rejected on paper: with direct return the owner keeps sending to a port whose ingress is dead. Only answers count: a probe's answer, the first announcement of a term, a cookie. |
| Change ports that fast for a first join too | Broke `TwoGeostationaryLinksAddUp`, whose join must keep its port, and each new ingress would repeat the public-key work. A channel with an unknown round trip still waits 900 ms, which cost seed 3010375 36 ms. |

Confirmations search in the same way, and refused channels send them too.

A failover was thought to spend an extra probe round trip in the new term. It does not: the agent keeps its delay estimates and
sends data at once, and the owner takes them from the first datagram. The one round trip that remains, from a stale datagram to
the announcement, is how the owner learns the site's address.

## The join limit on a satellite

250 ms of unexcused outage, a 640 ms round trip and 100 ms of waiting for the group left 10 ms. This was the most common failure
of fresh seeds.

| Option | Result |
|---|---|
| Refuse every join after 50 ms | Not built: that is the p99 target of a storm, and each refusal costs public-key operations. |
| Mark repeats from 150 ms on as urgent, and refuse after 10 ms if the first request that arrives is one | Chosen. Only joins that have lost three requests are affected. |

Requests repeated every 50 ms for a second, and probes for 3 s: 31 kbit/s together. They now slow down after 300 ms and 1 s.
On a channel slowed to 22 or 30 kbit/s the first guess was that these repeats delayed the answer. The trace showed otherwise:
the first request waited over a second behind data that the site had sent before it lost power. No agent can prevent that,
so the checker excuses exactly that backlog.

`server_full` asked for a retry after 3 to 4.5 s, although a slot returns as soon as a hold-down ends. It now asks for 1 to 1.5 s.

## Tests

The first six tests of `tests/simulator/search_test.cpp` to be written all fail at `7e9e1cb`, before these changes.

| Seed | Cause | Test |
|---|---|---|
| 8715, 1014184, 1027969 | One attempt per round trip | `SatelliteSiteProbesSeveralServersAtOnce` |
| 1002199 | Confirmations stayed on one port | `ConfirmationLeavesAFailedIngress` |
| 1015562, 2005163 | The retry delay of `server_full` | `RefusedSiteReturnsSoonAfterASlotDoes`, `ReleasedBundlesResumeInAGroupWithoutSpareSlots` |
| 1018005, 2001033, 2003220 | No margin for a satellite join | `LateSatelliteRequestIsRefusedWithoutWaitingForTheGroup` |
| 2002467 | The backlog of a slowed channel. Excused. | `CountsTheFirstJoinFromTheEndOfASlowedChannelsBacklog`, `RepeatedRequestsDoNotFillASlowChannel` |
| 3006803 | A replayed confirmation discarded the agent's pending session, and the agent waited for 2 s | `AgentDialsAgainAtOnceIfItsPendingSessionWasDiscarded` |
| 1010186 | For 1.4 s, two servers could not send to the sites and the third could not hear its peers. Excused. | |
| 503979 | No channel worked in both directions, so the new owner had no address to send to. Excused. | `ExcusesOnlyASiteWithoutAChannelThatWorksInBothDirections` |

## Coordinators without the ledger

On real hosts, 8 of 24 servers lost only the ledger. They stayed coordinators, and orphans with two of them waited for 140 s.
Such a server now stops answering monitors that have a quorum, after 5 s. A timeout of 1 s would keep the 3 s limit in more
cases, but could evict healthy servers that reconnect late after an outage of the whole ledger; it was not tried.
`CoordinatorsWithoutTheLedgerAreEvicted` tests it.
