# Removed profiles make a restore abort every server and gateway

**Found by** a model that wrote none of the code.

**Symptom.** With 7,200 removed profiles, the restore's first query aborted all hosts, and their memory of a new subscriber was lost.

**Cause.** Every record page had all tombstones, and a message over 1 MiB failed an assertion. The same kind: 500 large records in one page, a lineage record
with a stamp for each tombstone, a report with any number of warnings, and the end of a quarantine of over 125 bindings in one transaction.

**Fix.** A management response of any size travels in parts, so no query needs its own limit. Only the first page has the settings. The lineage's stamps
are stored in pages of 500, the report and a quarantine's transaction have a bound, and `LedgerClient` and `ManagementConnection` throw for an oversized request.

**Cost.** `stackbondctl` of 0.4.0 reports a response in parts as invalid. Tombstones still never expire, because no host knows the age of the oldest backup.
Each process keeps one for every name that was ever removed.

**Test.** `SecureStream.CarriesManagementResponsesOfAnySize`, `RestoreTest.KeepsAnyNumberOfTombstonesInSmallValuesAndInTheirOrder`,
`RestoreTest.RefusesAnOversizedTransactionWithAnError`, `tests/faults/restore/removed_profiles_crash_hosts_in_restore.py`. `GatewayQuarantine.FreesMoreBindingsThanOneTransactionHolds`. The bound of the report has none.
