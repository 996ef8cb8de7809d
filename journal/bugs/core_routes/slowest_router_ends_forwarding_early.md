# A handover loses packets if a router needs almost 2 s for the successor's withdrawal

**Found by.** A developer, as the twin of [slowest_router_blocks_handover](slowest_router_blocks_handover.md), on real processes.

**How it showed.** The case of [slow_router_ends_forwarding_early](slow_router_ends_forwarding_early.md) with a delay of 1.9 s lost
1.3 s of downstream packets.

**Cause.** `max_withdrawal_delay` assumed the 1.5 s of MAINT-1. MAINT-6 allows a router 2 s.

**Fix.** The wait is 2.15 s.

**Cost.** A planned handover to a thread that has just started or lost its last role starts up to 0.5 s later.

**Tests.** `ShardLeaseTest.PlannedHandoverWaitsForTheWithdrawalOfTheStandbysEarlierProcess`; `slowest_router_ends_forwarding_early`.
