# A witness's outdated counts were added after a handover

**Found by.** The simulator (seed 603156).

**Symptom.** Delivered packets were also counted as `unconfirmed`.

**Cause.** A standby left the size of its queue with the witnesses, and lost its link to one of them. It took the shard over,
delivered the queue, and ignored that witness's copy as its own. After it had handed the shard back, the next holder did not know that.

**Fix.** A holder records which version of its own counts the accounts include. The standby and the checkpoint get that like any other source's.

**Cost.** One more source in the checkpoint for 5 minutes after a takeover or handover.

**Test.** `LossReportTest.OutdatedCountsOfThePreviousHolderAddNothing`.
