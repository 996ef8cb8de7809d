# A removed member that had run once joined a restored ledger

**Found by** a model that wrote none of the code, in the fix of [restore_readmits_removed_member.md](../restore/restore_readmits_removed_member.md).

**Symptom.** A replaced member ran once and showed `removed`. After a restore of an older backup it booted, and became a fourth voter.

**Cause.** It had archived its data, and only the process remembered that it had been a member.

**Fix.** Before it discards its data, the supervisor writes their state to `discarded.state`. The admission check reads that file.

**Test.** `tests/faults/ledger_members/replaced_member_returns.py removed_member_joins_restored_ledger`.

**Cost.** One more small file in the data directory, which earlier releases ignore.
