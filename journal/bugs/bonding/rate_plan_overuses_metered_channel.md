# A rate plan that needed a metered channel left the normal one partly idle

**Found** as a limit of [an earlier fix](rate_plan_sends_on_metered_channel.md), in the link simulator.

**Symptom.** With a plan of 16 Mbit/s, a normal channel of 12 carried 10.1, and a slow metered one 7.1.

**Cause.** The metered channel had no limit once the plan had held no packet for 100 ms. It then preloaded a long run of packets. Their bindings
used up the plan while the normal channel was idle. The packets after the run filled the normal channel below the plan, and the cycle repeated.

**Fix.** While the plan holds no packet, the metered channels' limit rises gradually, by the plan's rate in 30 s. The channels now carry
11.3 and 5.4 Mbit/s. Ending the limit after 400 ms or 1 s hardly helped, and a rise within 5 s gave 10.9 and 5.8.

**Cost.** If the others' estimated capacity is too high by a tenth of the plan, the plan is reached up to 3 s later.

**Test.** `FieldReportTest.ARatePlanThatNeedsAMeteredChannelFillsTheNormalOne`.
