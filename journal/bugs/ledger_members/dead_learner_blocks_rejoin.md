# A failed learner kept every other member from rejoining

**Found by** a review of the supervisor.

**Symptom.** Of five members, one failed while it caught up. Another with an empty disk then stayed out although three had a quorum,
so the next failure would have cost it.

**Cause.** etcd 3.4 admits one learner, and only a learner's own supervisor removed it.

**Fix.** A member that must rejoin removes a learner whose supervisor has not reported a running etcd for 10 s. That changes no quorum.
The removed one keeps its admission, and adds itself again when it returns.

**Test.** `tests/faults/ledger_members/dead_learner_blocks_rejoin.py`.

**Cost.** A learner that is only cut off from that member copies the data again.
