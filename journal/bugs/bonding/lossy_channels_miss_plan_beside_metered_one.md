# A rate plan that needed a metered channel was missed under loss

**Found by** a model that wrote none of the code. 15c68c6 did not have the bug.

**Symptom.** With a plan of 4 Mbit/s, a normal channel of 2, a metered one of 20 and 10% loss on both, the site got 77 to 92% of its plan.

**Cause.** The [metered channels' limit](rate_plan_overuses_metered_channel.md) had a fixed margin of 7%. It counted lost and repeated datagrams as
delivered, both in the others' capacity and in what the metered channels sent.

**Fix.** The others' capacity counts without their loss fraction. A metered channel's bytes count without five times its loss fraction, because a timeout
repeats everything in flight. Four runs of the script gave 95.6 to 100%, and two with only normal channels 96.4 to 99.8%.

**Rejected.** In the link simulator, a weight of one gave 84% in the worst case, and a weight of two 90%. A limit that integrates the time below the plan
reached the plan, but left a sixth of the normal channel idle beside a slow metered one, even without loss.

**Cost.** A slow metered channel with 10% loss carries most of a plan that needs it, as in 15c68c6.

**Tests.** `FieldReportTest.ARatePlanThatNeedsAMeteredChannelIsReachedUnderLoss`, `tests/faults/bonding/lossy_channels_miss_plan_beside_metered_one.py`.
