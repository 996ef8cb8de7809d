# A restore undid a confirmed suspension

**Found by** a model that wrote none of the code.

**Symptom.** While the hosts lacked the ledger, `suspend` and `remove` stopped two sites. A restore with every process running undid both.

**Cause.** The [confirmation](../provisioning/suspension_not_confirmed.md) sent only the new epoch, so no process knew its reason.

**Fix.** It also sends the committed record and its revision, which the process exports in a restore. `resume` sends its record too.
No watch updates such a copy, so its suspension does not count if the bundle has a later epoch.

**Cost.** Three new fields, one ledger read for each fence, and one record in memory for each fenced subscriber until the process ends.
`resume` waits for the query timeout if a host is silent.

**Limit.** A subscriber without an owner needs no confirmation, so no process gets its record. If no process has learnt of a
resumption, the suspension returns.

**Tests.** `RestoreTest.KeepsAConfirmedSuspensionUnlessTheBundleHasALaterEpoch`, `tests/faults/restore/restore_undoes_confirmed_suspension.py`.
