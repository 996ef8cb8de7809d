# A resumed holder reordered a downstream flow

**Found by.** A model that wrote none of the code.

**Symptom.** A holder was paused for 0.8 s while its host, which was also the owner, lacked the ledger. The site then received
newer packets of a flow before older ones.

**Cause.** The resumed process restored its routes from before the pause, so the core sent it new packets. It passed them to the owner
without a lease. The successor held older packets until the owner's claim.

**Fix.** A holder that may have been replaced queues the core's packets. It releases them if its lease returns, and otherwise drops and
counts them. After a stall of the process, the announcer waits until each thread has computed its routes again.

**Cost.** Downstream traffic stops while a holder has neither a lease nor its standby's vote. Packets that wait over 3 s are dropped.

**Tests.** `ShardLeaseTest.HolderForwardsNoDownstreamPacketWithoutALease`; `tests/faults/shard_roles/resumed_holder_reorders_downstream.py`.
