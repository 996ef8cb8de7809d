Found by a model that wrote none of the code, in the fix of [removed_ledger_member.md](../ledger_members/removed_ledger_member.md).

**Symptom.** After a restore of a backup from before `ledger remove-member`, the removed host booted once and became a fourth voter.
The failure of one more member then cost the quorum.

**Cause.** The backup lacked the removal, and the host's disk had an earlier generation, so it passed for a new member.

**Fix.** A host whose disk knows one of its configured peers has been a member, whatever the generation. It adds itself only if the
cluster lists it. A restore also withdraws the admissions in the backup.

**Tests.** `tests/faults/ledger_members/replaced_member_returns.py restore_readmits_removed_member`.

**Cost and limits.** A new member with the disk of a trial at the same addresses needs `ledger add-member`. A removed host with an
erased disk cannot be told from a new member after such a restore.
