# A stopping holder exited before its successor had its positions

**Found by.** Seed 731007996: the commit of an aborted handover applies as a ledger outage ends, and the owner is evicted at that moment.

**Cause.** The successor refuses a position report until it has begun its takeover, 85 ms later. The stopping holder's counts were saved by then, so it exited before its retry. Nine upstream packets were skipped.

**Fix.** A shard is saved only when its report is answered or has expired, which takes at most 3 s.

**Test.** The plan `stopping_holder_replaced_by_aborted_handover`.
