# A removal stopped the import of an exported file

**Found by** a model that wrote none of the code, in the fix of [import_stopped_by_conflict.md](import_stopped_by_conflict.md).

**Symptom.** A `subscriber remove` during an import made it fail after 19,999 of 20,000 rows. Without an address column, the import
would have added the subscriber again.

**Cause.** A row counted as applied before the removal only if it had no public key. Every exported row has one.

**Fix.** It counts as applied whenever its subscriber existed at the import's previous attempt.

**Tests.** `Provisioning.ARemovalDoesNotMakeAnImportFailAfterItsFirstRow`, `tests/faults/provisioning/removal_stops_import_halfway.py`.
