# A resumed site whose agent had restarted never fell back

**Found by** a model that wrote none of the code, in the fix of [replaced_router_falls_back.md](replaced_router_falls_back.md).

**Symptom.** A router was off while its subscriber was resumed, and started during a gateway outage. Its LAN stayed blocked.

**Cause.** `no_gateway` ends only a suspension, and the state file did not have the reason of the refusal.

**Fix.** The file has the key `is_suspended`. Earlier releases ignore it. A file without it keeps the LAN blocked until the next answer
that names the reason, or until an owner is heard.

**Cost.** None.

**Tests.** `OutageRecordTest.GatewayOutageEndsOnlyAStoredSuspension`, `tests/faults/agent_host/resumed_subscriber_never_falls_back.py restarted_resumed_site_never_falls_back`.
