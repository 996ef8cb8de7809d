# A gateway that took its own shard back skipped upstream packets

**Found by.** The simulator, as `early_skip` (seeds 130032024 and 130018865).

**Symptom.** A holder handed its shard to a standby that had just crashed, and acquired it again 2 s later. Upstream packets that
the site had sent in between were skipped as `unconfirmed`, although no gateway had written them.

**Cause.** The gateway treated its own accounts like a delayed replica, and discarded their positions.

**Fix.** It keeps them if its process has served the tenure that its commit replaces. Another gateway writes only after a commit of its
own, which would make that compare-and-swap fail. No rule of the lease or of ownership changes.

**Cost.** None.

**Test.** `OwnShardRecoveryTest.LosesNoUpstreamPacket`.
