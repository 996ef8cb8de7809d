# A restore with one of three hosts lost usage

**Found by** a model that wrote none of the code.

**Symptom.** Two of three hosts lost their power and disks. After the restore, 3 of 12 subscribers fell from about 100,000 reported
bytes to the backup's 0, although the third ledger member ran with its data.

**Cause.** The restore read only the bundle records of [a remaining member](restore_with_one_server_loses_changes.md).

**Fix.** A member's snapshot has the account chunks too, and each bundle gets the highest counters of all sources.

**Cost.** One more read at each remaining member, and a larger `restore.snapshot`.

**Tests.** `MemberAccountsTest.KeepsEachBundlesHighestCounters`; `tests/faults/restore/restore_with_one_host_loses_usage.py`.
