# A restore with one of three hosts lost a third of the changes

**Found by** a model that wrote none of the code.

**Symptom.** Two of three hosts lost their power and disks. The restore undid 4 of 12 suspensions, and lost the keys of 2 of 12 new subscribers.

**Cause.** Only a record's two coordinators and its owner have it in memory.

**Fix.** Before it replaces the cluster, the command reads the subscribers of each ledger member that still runs, without a quorum.
They rank like a server's copies. A watch of every record on every server would instead multiply the ledger's load.

**Cost.** One read of all records for each such member, and the query timeout for a silent one.

**Limit.** If no member runs with its data, the changes of a record whose servers have all restarted are still lost.
[The repeat of an interrupted restore](repeated_restore_loses_member_records.md) has a fix of its own.

**Test.** `tests/faults/restore/restore_with_one_server_loses_changes.py`.
