# A restore gave out an address, a prefix or an id twice

Found by a model that wrote none of the code.

**Symptom.** With only gateways running, an address in use was freed, or a former /64 was kept. Two restores of one
backup gave out the same id.

**Cause.** `MergeFrom()` kept the backup's quarantine and skipped a prefix of 0. The margin of ids was constant.

**Fix.** A gateway's addresses are assigned explicitly and leave the quarantine, which the former address enters.
Bindings in use go before quarantined ones. The margin grows with the backup's age.

**Tests.** `RestoreTest`, and in `tests/faults`: `restore_frees_address_in_use.py`, `restore_duplicates_ipv6_prefix.py`
and `second_restore_reuses_subscriber_id.py`.

**Cost and limits.** With no survivor, only the clock separates two restores, so docs/ledger.md states a bound on the
rate of new subscribers.
