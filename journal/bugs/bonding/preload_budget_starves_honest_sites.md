# The preload budget took the slow channels from honest sites

**Found by** a model that wrote none of the code, in the [fix for unbilled payloads](payloads_escape_rate_plan.md). A site with DSL and a
geostationary channel got 2.8 Mbit/s of a 10 Mbit/s plan while the core sent 12. Another stayed at 2.8 after its plan had been low for 6 s.

**Causes.** Queue management dropped the excess of a flow at the head, where the slow channel had already carried it, so any lasting overload
used up the budget. The budget kept its debt as a time, which a low plan made very long and a higher plan did not shorten.

**Fix.** On a link with a slow channel, an overloaded flow loses its excess on arrival: `BacklogLimiter` admits what the flow has sent in one
target delay. A queue that the plan causes no longer counts as short, and a drop for age marks its flow as overloaded. A new plan starts
without debt and is not charged for what was preloaded before. The plan's burst is 150 ms instead of 20 ms while packets are preloaded,
because one flow lost 4 to 8% of the plan while the fast channel sent its lead.

**Cost.** The burst is 2% of 8 s. After the sudden start of a flood of 2 to 8 times the plan, the slow channels are mostly unused for up to 24 s.

**Tests.** `PreloadBudgetTest`; in `tests/faults`, `excess_traffic_cuts_rate_below_plan` and `lowered_plan_disables_slow_channel`.
