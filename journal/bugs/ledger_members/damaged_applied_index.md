Found by a model that wrote none of the code, in the fix of [damaged_ledger_database.md](damaged_ledger_database.md).

**Symptom.** After one changed bit in the `consistent_index` of a member's database, it stayed a voter, and a third of all reads timed out.

**Cause.** The member skipped the log's entries. The comparison used its own, older revision, whose hash was right.

**Fix.** A member that is behind waits until it has applied the log up to its peers' commit index. If it then still lacks the revision
of a majority, its database is damaged. A member that does not catch up within 1 s is not confirmed, and compares again.

**Tests.** `tests/faults/ledger_members/damaged_applied_index_hangs_clients.py`.

**After a restart of all members,** the comparison could precede the first new write, and only the next hourly one found the damage. A second
one now follows after 2 s: `damaged_applied_index_survives_group_restart.py`. It failed in 2 of 7 runs without that, and in none of 9 with it. The member can serve until then.
