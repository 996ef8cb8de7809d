# An incomplete restore gives out the lost subscribers' addresses first

**Found by** the documents, which stated it as a limit.

**Symptom.** After a restore without survivors, the next subscribers got exactly the addresses of those added since the backup.

**Cause.** Allocation ascends, so it continued where the backup had ended.

**Fix.** Such a restore withholds every address that was ever used, and the lower half to three quarters of each block's others, until `ledger confirm-restore`. With none
left, an addition fails and names that command. [restore_survivors.md](../../restore_survivors.md) has the options and the remaining limit.

**Cost.** A nearly full pool takes no new subscriber until the operator confirms. `status` counts withheld addresses as free.

**Test.** `RestoreTest.WithholdsTheAddressesOfLostSubscribersUntilItIsConfirmed`, `RandomRestoreTest`.
`tests/faults/restore/restore_frees_named_address_of_lost_subscriber.py` shows the limit, as an expected failure.
