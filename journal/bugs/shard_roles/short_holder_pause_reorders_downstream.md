# A holder that resumed during its takeover reordered downstream flows

**Found by.** A model that wrote none of the code.

**Symptom.** The holder's host could not reach the ledger, and its gateway paused for 0.47 to 0.49 s. Packets of the next 70 ms arrived after
later ones. It showed in two of two runs with 128 shards, in none of two with 32, and once in 99 random rounds.

**Cause.** The watchdog withdrew the holder's routes, so the standby queued packets. The holder resumed, got grants before the servers
read the takeover, restored its routes and forwarded newer packets. The standby dropped only what it had queued before the last grant,
although a grant lets the holder forward for a whole lease.

**Fix.** If the holder got a grant after its silence, the successor drops and counts its queue up to the end of that lease, or up to the
holder's offer. It prefers its own routes only from then on, so it attracts no packet that it must drop. A holder could also forward
under the last 100 ms of its earlier lease, which no successor can see. After such a stall it now queues until it has a new grant.

**Cost.** In this case up to 0.5 s more of downstream packets are dropped and counted. The holder usually stops at the servers' next answer,
but without the ledger it sends no offer, so the successor cannot know that. In every takeover, the successor's routes become preferred
after the servers' votes and not at the commit.

**Tests.** `ShardLeaseTest.SuccessorLeavesTheDownstreamToAHolderThatRenewsItsLeaseDuringTheTakeover`,
`ShardLeaseTest.ResumedHolderForwardsNoDownstreamPacketBeforeItRenewsItsLease`; `tests/faults/shard_roles/short_holder_pause_reorders_downstream.py`.
