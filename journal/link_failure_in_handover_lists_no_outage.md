# A short link failure during a handover is in no outage

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A gateway's link to the router was down for 0.1 s during its drain. Each affected bundle lost 1 to 11 downstream
packets that were in no counter, and listed no outage.

**Cause:** No probe tests the link of a gateway that only forwards. The successor infers a failure only from a route change that takes over
175 ms, and a link that returns sooner goes unnoticed.

**Attempt:** A limit of 50 ms fails `ShardRoleTest.DrainedHolderHandsOverAndBecomesIdle`. The time counts from the previous holder's
last returned probe, so a handover without loss can exceed it. The delay of the route also says nothing about the link while a router
uses both gateways.

**Left to try:** The previous holder keeps probing its links while it forwards, and reports their gaps to the successor before it
finishes. That needs a probe address that is still routed to it, and a new record that older gateways must not receive.

**Test:** `link_failure_in_handover_lists_no_outage`, which is expected to fail in some runs.
