# A drain reordered downstream flows

**Found by:** a model that wrote none of the code.

**How it showed:** Flows arrived as 26, 27, 16, 17 after a plain drain.

**Cause:** The previous holder prefers itself for 40 ms after its successor's commit. It measured that from every change of
the record, so the commit of the next standby drew flows back to it.

**Fix:** `ForwardingRole` keeps the time of the successor's commit.

**Tests:** `ShardRoleTest.PreviousHolderNeverPrefersItselfAgain`, and the fault test `drain_reorders_packets`.
