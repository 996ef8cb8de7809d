# The checker took a rate plan's drops for skipped gaps

**Found by** seed 731000346. A plan falls to 200 kbit/s while its site has no service for 10 s. The next term resends what the agent has numbered at the old rate, and
the owner drops the excess as `rate_plan`.

**Cause.** The owner had received those packets, so it skipped no gap, and its counter was exact. The checker did not know the plans.

**Fix.** `RatePlanMeter` meters the deliveries. It accepts such a drop only if the counter has it, the burst is used up, and the backlog is older than the change.
Pacing the resends instead would delay every later packet by up to 20 s. A larger burst for a new owner would go to every site that causes a move.

**Tests.** `HistoryTest.AcceptsAPolicedPacketOnlyInABacklogAboveAChangedPlan`, `plans/rate_plan_lowered_during_outage.json`.
