# During a failover between RADIUS servers, a Start overtook its Access-Request

**Found by** a model that wrote none of the code.

**Symptom.** The first of two servers was silent. A site that connected kept its former `Class` for the whole session, and with a
session limit also its former rate plan.

**Cause.** Accounting already used the second server, while the Access-Request spent 6 s at the first. A Start waited for a
pending answer only after a Stop, an outage or a change of the leader, and then only for 5 s.

**Fix.** Every Start waits for a pending answer, until the request has failed on all servers or for 20 s. After a Stop or an
outage, only the failure of a later request counts, and the wait still lasts at least 5 s. A waiting Start uses no capacity of a
batch, so it delays no other record.

**Cost.** While only authorization is silent, a Start is up to 20 s later. Each batch checks every waiting Start. Two unit tests
that expected a Start after the timeout of 5 s now expect it after 20 s.

**Tests.** `AccountingTest.AStartWaitsForAPendingAccessRequestDuringAFailover`, `AuthorizationTest.AStartWaits*` and
`tests/faults/radius/server_failover_hides_answer.py`.
