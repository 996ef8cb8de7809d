# A host that misses a step of a key change keeps its shards

**Found by.** A model that wrote none of the code.

**Symptom.** One of three hosts missed step 1, and the others went on to step 2. 3 of 8 sites carried nothing for the recorded 27 s.
The shards that did move lost their standby several times a second.

**Cause.** The others still read that host's messages, and it could not read theirs. Its gateway reconnected after each unreadable
answer, and the first heartbeat of each connection renewed its leases. No witness reported it as silent, so no gateway took over a shard
whose standby it had removed. Its offers were read too, and each displaced a working standby. A run passed if the servers read the new file
so long before the gateways that all shards were handed over. The earlier guess, that streams outlive a key change, was wrong.

**Fix.** After an unreadable answer, a gateway's heartbeats to that server name no shard until an answer is readable. It makes no offer
while more servers are unreadable than responsive, unless it is the named standby. The quorum rules and the messages are unchanged:
for the lease, such a heartbeat equals a lost one.

**Cost.** The first grant after the key arrives is one heartbeat later. A gateway that can read at least half of the servers still makes offers.

**Tests.** `MinorityHolderTest.IsReplacedIfItLacksThePrimaryKey` and `DisplacesNoStandbyUntilItHasThePrimaryKey`;
`tests/faults/keys/missed_key_step_stalls_shards.py`.
