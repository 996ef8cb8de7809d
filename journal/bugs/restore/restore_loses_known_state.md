# A restore lost what running processes knew

Found by a model that wrote none of the code.

**Symptom.** It lost usage after a gateway's restart, a removed subscriber's usage, the outage policy and newer pools.
It revived a drain, and preferred a stale server's record to a newer backup.

**Cause.** Processes exported no settings, owners no accounts, and a backup had no revision to compare.

**Fix.** Servers and gateways export drains and the outage policy, gateways the pools, and owners their accounts. A
backup stores its revision. The command names the shards whose counters no gateway had, and then reports no
completeness.

**Tests.** `RestoreTest`, and in `tests/faults`: `restore_loses_group_settings.py`,
`restore_loses_usage_without_gateway.py`, `restore_loses_usage_of_removed_subscriber.py` and `restore_revives_drain.py`.

**Cost and limits.** Additional fields only. No process has the history's retention in memory. An older backup has no
revision, so a server's copy of the same epoch still wins.
