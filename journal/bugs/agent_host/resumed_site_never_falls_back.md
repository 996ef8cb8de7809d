# A site that was resumed during a gateway outage did not fall back

**Found by** a model that wrote none of the code.

**Symptom.** The servers answered `no_gateway`, and the LAN stayed blocked as if the subscriber were still suspended.

**Cause.** Only an owner's datagram cleared the agent's record of the suspension.

**Fix.** `no_gateway` and `server_full` clear it too, because a suspended subscriber gets neither.

**Tests.** `OutageTimerTest.RefusalOfAnAuthorizedSubscriberAllowsTheFallbackAgain`, `tests/faults/agent_host/resumed_subscriber_never_falls_back.py resumed_site_never_falls_back`.
