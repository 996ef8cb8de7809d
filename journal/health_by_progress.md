# Health by progress

## Problem

A server with a filtered port or an MTU mismatch answered its heartbeats, so its bundles stalled for as long as the fault
lasted. The one rule that did look at a data path, resignation after 550 ms without the gateway, failed both ways. It
missed a trunk that was blocked only outbound, because arriving packets counted as progress. And TCP's second
retransmission comes after 600 ms, so 5% loss on the fabric caused 1,029 owner changes in 11 s. Figures below are
simulated unless they say otherwise.

## Who reports

| Option | Result |
|---|---|
| A detector per fault: padded heartbeats, tunnel echoes | Not built. Each covers one path, and none covers the site's side of the router. |
| The agent's existing resumption request, sent earlier | Not built. It costs public-key operations in exactly the moments of overload, can be replayed, and cannot tell a dead owner from a site that only sends. After a regional outage it races with the first probes. |
| The site alone, with the owner falling silent when its trunk stalls | Measured by accident, when an owner's report could not reach either coordinator: 2.65 s, because the two timeouts add up. |
| The site for its channels and the owner for its trunk, into one auction | Chosen: 1.15 s at worst over the nine partial failures of `partial_server_failures.toml`, and 1.65 s on real processes beside other labs. |

A stall report is a MAC under the session secret, which the coordinator has in its record. The reply gives three things
at once: a challenge against replays, the proof that the site's channels work in both directions, and a place for the
refusal that an orphan never got before.

The owner no longer resigns. A resignation is a ledger write by the server whose network is in doubt, and gives up the
bundle before anybody has a slot for it. A report costs nothing if no move follows.

## Wrong guesses

- **The first report after 250 ms.** A geostationary site whose owner could not send directly was moved just before its
  relayed probe was answered: a median stall of 2.47 s against under 2 s. The proof now completes after the link has
  tried relaying, at 750 ms. Most crashes are then over before the first report too.
- **That the old owner would hear the fence.** With a blocked trunk it does not, keeps answering keepalives, and the site
  never looks for the new owner. The coordinator tells it.
- **That an owner reaches one of two coordinators.** One can be the owner itself and the other the peer from which it is
  cut off. Site requests already had a special detour for that. It became one `Relayed` message through a random member,
  which also carries replies to an ingress server that the owner cannot reach.
- **That a site's report is enough after a gateway's outage.** Every site then reports, and the first server to reconnect
  would take all bundles. Bids therefore name the gateways that were lost in the last second, and the owner alone
  judges those.
- **That any arriving heartbeat is progress.** With 30% outbound loss a trunk trickles. Its backlog reached 5 s while the
  gateway kept confirming that it read something. The owner now measures the heartbeat's round trip, and adds up late
  time with a slow decay, so that brief progress does not restart the timeout.
- **That the round trip shows a slow trunk downstream too.** The gateway's window keeps it short. On real processes, 15% loss
  at an owner of 1,700 bundles left sites without a packet for 3.5 s while every heartbeat was prompt. The gateway now answers
  `starved` while one round of its fair queue takes over 300 ms. Queue length or drops would have been simpler, but
  ordinary overload has both, whereas its rounds stay short.
- **That CPU time shows overload.** Three workers on one CPU each show 33%. The guard uses the share of the time in which
  the thread was not waiting. Even so, one real run at five times the capacity, on CPUs shared with other labs, moved all 334
  bundles of one server. The guard now holds for a second, and an overloaded peer also keeps a late trunk from counting.
- **That 1 s is early enough for the owner's report.** With 1,700 bundles on real processes, sites whose channels also entered at
  the server with the MTU mismatch needed a further second to find a smaller datagram size: 2.4 s. The owner now reports after 750 ms.

That case is still marginal where no router follows the demoted server's route, as in the lab: a few of 200 sites needed 2.27 s in
one real run. Before the move, a site's port search selects the broken owner as its ingress server, because only that path needs no
tunnel. After it, the tunnel presumably joins even small datagrams into one that is too large. A new owner could ask the agent to
leave the previous owner's ingress; that is not built.

An agent of 0.2.0 gains the owner's report but not the site's. Its resumption request after 2 s could serve as one, at 2.5 s or
more and with a second rule against replays. That was not built.

## The ledger-less coordinator

A shorter eviction timeout for a server that alone loses the ledger would evict healthy servers after an outage of the
whole ledger, since they reconnect at different times. It stays at 5 s as a clean-up. A stall auction needs no quorum at
the coordinator, so the site's report moves the orphan after about 1 s. A bidder does not know for 1 s that it has lost
the ledger; an award to it then costs one more second (2.5 s with six of twelve servers cut off as the owner crashed).

A random seed showed the remaining case: a restarted site was refused for 5 s by an owner without the ledger. That owner
now reports the bundle as stalled when a join needs a commit and its monitors have a quorum.

## Demotion

A server that has lost its bundles is the emptiest bidder and would win every join. Excluding it from auctions would
refuse joins while slots are free, so it ranks last instead. Its route becomes a backup, which routers use
only if no server has a better one. That still depends on the peers' reports: a cause that demotes most servers would put all
channels on the rest, and a peer whose BGP session works may still drop the sites' port. The reports say whether a peer
is demoted and not which route it announces, which would oscillate.

## One auction

Joins and orphans had one state machine and planned moves another, which differed in how often an award was repeated and
in holding the winner during the flush. Both are now parameters of `Auction`. A round that samples 32 members gave one
`offload` server among 96 only 61 of 200 bundles. With the 16 highest seeds in every round it takes all 200.

## The MTU mismatch was the ledger's

The guess above, that tunnels cause the 2.27 s, was mostly wrong. The simulator never exceeded 1.13 s, and the slow real runs were those in
which the server also hosted a ledger member. Raft's heartbeats are small and have their own TCP stream, and its entries are large.
A follower therefore kept its leader and answered probes while it applied nothing, so a coordinator did not see the move. A leader
kept its followers while nothing committed, for up to 2.6 s, which made a stall of 3.5 s.

| Option | Result |
|---|---|
| A linearizable probe whenever a bundle stalls | Not built. It finds the follower and not the leader. |
| Transferring the leadership | Not built. The successor must first receive the entries that do not arrive. |
| `TCP_MAXSEG` on etcd's listener through `pidfd_getfd` | Not built. It races with the first connections. |
| An nftables rule that lowers the segment size between members | Chosen: 1.43 s with the fault on the leader's host, and 1.21, 1.54 and 1.63 s in three runs of `partial_server_failures.toml`, on an idle machine. |

One run on a machine with twice as many runnable threads as cores still had one stall of 2.31 s, and the independent recorder saw one site with a healthy owner
get nearly nothing upstream for 3.4 s. Neither was traced. The guess was that the tunnel joins small datagrams into one that is too
large. A trial that limited it to 1,180 bytes refutes that as the main cause: with 120 Mbit/s of uploads, the p99 stall of sites with a healthy
owner stayed at 1.5 s, in two runs each. The channel's own fallback to a smaller size is the next suspect.

## Refusals that did not arrive

| Cause | Change |
|---|---|
| Only coordinators answer stall reports, and both had failed. The join request that any server can refuse came every 500 ms, and with four DNS addresses always reached the same one. | It comes every 120 ms for the first second. |
| An owner that received nothing kept sending, which postponed that request. | A stall of 1.3 s starts it too. |
| The ledger was slow. The agent got `timeout` and did not report it, nor any refusal of a joining channel. | It reports each refusal while it has no service. |
| An owner answered keepalives for 1.5 s after its gateway had stopped, and then announced the term that had ended. | It answers with `no_gateway`. |

An unauthenticated reply from the ingress server would be earlier and need no public-key operation. It was not built, because it needs a
new datagram type and tells anybody the state of the ledger.

A first hold-down of 250 ms instead of 1 s was meant for evictions that apply after a ledger outage. Two servers that cannot
hear each other then evicted each other five times in 3 s, and seed 860 failed. It was reverted.
