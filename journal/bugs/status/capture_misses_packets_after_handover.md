# A capture missed every packet after a handover

**Found by** a developer, from a lead.

**Symptom.** The holder was drained 1 s into a capture of 6 s. The file had 53 of 300 packets, and the command reported none as missed.

**Cause.** The command read the holder once. The previous holder kept answering, without packets.

**Fix.** The command watches the shards and the bundle's record, because a new address can change the shard. It continues at the new
holder, and warns with the number of the last packet before the move. A capture at every gateway would have no gap, but would allow
only one capture in the group.

**Cost.** Two watches while the command runs.

**Tests.** `StackbondctlHandover.CaptureContinuesAtTheSuccessor`;
`HolderWatch.FollowsAHandoverAndAChangeOfTheShard`; `tests/faults/status/capture_misses_packets_after_handover.py`.
