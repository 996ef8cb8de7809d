# A manual compaction strands a watch

**Found by** a model that wrote none of the code. It supersedes the choice under "Watches that lose events" in [the audit](../../assumptions_audit.md).

**Symptom.** After a cut of 35 s and `etcdctl compact`, a server never learned of its eviction.

**Cause.** etcd 3.4.23 skips the compacted events of a watch without a notice if the stream is full. `WatchSet` inferred from a watch's age, under a
minute, that its history still existed. That holds only for the automatic compaction.

**Fix.** `CompactionGuard` asks the member. When a stream opens, and every 2.5 s, it reads one key at the oldest revision that a watch may need: the start of a
replay, or the revision of 24 successful checks ago. If that is compacted, every watch reads a snapshot. Only a check forgets a revision, so the rule for
paused processes is deleted. Each check replaces a linearizable probe, and runs beside the replay.

A snapshot after every reconnection was the alternative. It misses a compaction while the stream is merely behind, and makes each failure of a member cost a full read.

**Test.** `WatchSetTest.MissesNoKeyThatWasCompactedInAShort*`. Without the guard they get 2,094 of 4,000 and 713 of 1,000 keys.
