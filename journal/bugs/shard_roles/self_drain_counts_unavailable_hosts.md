# A self-drain counted hosts that could take no work

**Found by.** Two models that wrote none of the code: one by reading, and one on real processes.

**Symptom.** The only running gateway drained itself, and left a new pool unserved for 29 s. The only owning server did so beside forward-only ones, and refused joins as `server_full`.
A stopped gateway's report kept the only drain slot for good. SIGTERM beside a self-drained peer lost up to 896 packets.

**Cause.** The gateway took every registered gateway as available, and the server every member. A self-drained gateway did not know that its only peer was leaving.

**Fix.** For both roles, a host is available if it could take the work: a server that bids, or a gateway that holds or stands by for a shard.

- A self-drained gateway has no role, but must count toward the limit of a quarter, or the group would drain one by one. It therefore repeats its report every 10 s, and counts for 20 s.
- A holder that is asked to drain and has no standby sets `needs_successor` in its records. It then no longer counts, so the last other gateway ends its self-drain.
- A self-drain moves no shard to an overloaded standby.

**Cost.** One commit every 10 s for each slow thread. Release 0.4.0 reads a repeated report as "late", so one more host may drain itself during an upgrade.

**Open.** A self-drained server does not return for its only bidding peer while most other peers are forward-only.

**Tests.** `SlowHostTest.OnlyHostThatCanServeDoesNotDrainItself`, `SlowGatewayPreventsTheDrainOfAnotherOnlyWhileItRuns` and `SlowHostsTakeTheWorkOfTheirOnlyPeersThatRestart`;
`RolePlacementTest.OnlyARequestedDrainMovesAShardToAnOverloadedStandby`.
