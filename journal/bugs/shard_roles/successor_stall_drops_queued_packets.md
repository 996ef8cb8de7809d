# A short stall of the successor dropped the packets of a handover

**Found by** reading the code for [late_router_drops_packets_in_drain.md](../core_routes/late_router_drops_packets_in_drain.md).

**Cause.** After a gap of 150 ms between two polls, the successor dropped its queue, because the core might have returned to the
previous holder. A virtual machine has such gaps without any fault.

**Fix.** It drops the queue at once only after 350 ms, when the watchdog may have withdrawn the routes. After a shorter stall it waits
for a probe. If BFD has ended the sessions, none returns, and the queue is dropped as for any failed path.

**Cost.** The queue waits up to 100 ms longer after such a stall.

**Tests.** `ShardRoleTest.NewHolderKeepsItsQueueAfterAShortStall`, and `NewHolderDropsItsQueueAfterAStall*` for both other cases.
