# A short retention deleted the billing snapshots

Found by a model that wrote none of the code.

**Symptom.** After `history prune --retention-days 30`, `subscriber usage` had no snapshot for the start of a month of 31 days.

**Cause.** `prune_usage_snapshots` applied the retention to the daily snapshots, which are promised for 62 days.

**Fix.** The retention applies only to the older, monthly snapshots. Usage totals thus outlive a retention below 62 days; they
contain no address.

**Tests.** `UsageSnapshotTest.KeepsTheDailySnapshotsUnderAShortRetention`, `tests/faults/provisioning/short_retention_deletes_billing_snapshots.py`.
