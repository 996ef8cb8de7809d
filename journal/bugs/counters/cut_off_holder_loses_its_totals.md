# A holder that could not send left its packets uncounted

**Found by.** The simulator, once its checker no longer excused loss at a gateway that survives (seeds 502195, 502266, 502531).

**Symptom.** After one outbound partition of a holder, the packets of the first 500 ms were in no counter.

**Cause.** The holder still heard its standby, started a handover that never arrived, and then began to acquire its own shard
again. That reset its read counts. When it learned of the takeover, it collected totals only for bundles with a read count.

**Fix.** It also collects those of the bundles that it has recovered.

**Cost.** None.

**Test.** `GatewayCountersTest.HolderThatCannotSendReportsItsTotalsAfterAFailedHandover`.
