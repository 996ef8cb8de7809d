# A host that misses a step of a key change keeps its shards

**Found by.** A model that wrote none of the code.

**Symptom.** One of three hosts missed step 1, and the others went on to step 2. 3 of 8 sites carried nothing for the recorded 27 s.

**Attempt.** The fix for [reset connections](reset_connections_stall_shards.md) left the stall unchanged. The bug is open.

**Suspected cause.** Established streams outlive a key change, so the holder may keep its witnesses and its standby, while no other
server can open a trunk to it. This is not confirmed.

**Untried fix.** Close a stream whose peer does not accept the new primary key, so that the holder loses those votes too.

**Test.** `tests/faults/missed_key_step_stalls_shards.py`, which is expected to fail.
