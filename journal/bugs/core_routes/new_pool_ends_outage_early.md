# A new pool ended a listed outage too early

**Found by** the random plans, once they added pools: `zones` seeds 18 and 201.

**Symptom.** A holder failed before it had announced a new pool. The listed outage ended about 130 ms before the router stopped sending it packets, so those were in no
counter and in no outage.

**Cause.** The successor probed every block, and any return ended the outage. Only the successor announced the new block, so its probes returned at once.

**Fix.** While its standby probes return, the successor probes only their block, which it had chosen before the pool was added. The stored plans `pool_added_before_*` cover it.

That left `zones` seed 7001506, in which a replaced standby without the ledger drew the old block's probes, so the next standby chose the new block. To a successor, that looks like
a pool without routes, so it cannot wait for the old block. It now keeps probing the earlier blocks for 3 s, and lists the time until one of them returns as an outage too.
