# With a slow RADIUS server, a session kept the former Class

**Found by** a model that wrote none of the code.

**Symptom.** The server took 3 s for an Access-Request. The session had the new rate plan and the former `Class`.

**Cause.** The Start was sent 2 s after the site connected, and did not wait for the pending answer.

**Fix.** That of [server_failover_hides_answer.md](server_failover_hides_answer.md).

**Cost.** A Start is as late as its answer.

**Tests.** `AccountingTest.AStartWaitsForAPendingAccessRequestDuringAFailover` and
`tests/faults/radius/slow_authorization_keeps_former_class.py`.
