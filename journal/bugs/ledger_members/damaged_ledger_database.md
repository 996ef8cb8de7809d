# A member with a damaged database answered

Found by a model that wrote none of the code.

**Symptom.** After one changed bit in a member's database, a third of the runs of `subscriber list` showed another
subscriber's address.

**Cause.** etcd has no checksum of its database, and the supervisor noticed damage only if etcd exited.

**Fix.** The member first runs on the staging port and compares `HashKV` with its peers, and again every hour. It
catches up if a majority has another hash. etcd's own checks would stop healthy members too.

**Tests.** `tests/faults/ledger_members/damaged_database_votes.py`.

**Cost and limits.** etcd starts twice when a member returns, and takes part in Raft during the comparison. Damage while
it runs is served until the next comparison. Without a majority, nothing identifies the damaged copy.
