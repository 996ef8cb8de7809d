# An owner without the ledger did not search for the successor of a silent holder

**Found by.** A model that wrote none of the code.

**Symptom.** The owner's host could not reach the ledger, and the holder on another host paused for 2 s. The bundle stalled for 1.7 s.
Its upstream packets of that time were lost as `unconfirmed`: about 165, against 4 to 7 with the ledger. A killed holder caused the same stall.

**Cause.** The owner [searched](owner_without_ledger_keeps_replaced_holder.md) only if the holder reported no lease or had detached it. The
bundle moved instead. Its next owner lacked the position, and skipped what the site had retained.

**Fix.** The owner also searches while the holder is unreachable, and after 150 ms without an attachment. The search outlasts failed
connections to the ledger's address, and includes trunks that connect later.

**Cost.** Two signals to each gateway thread, for each worker and each shard of a failed gateway.

**Tests.** `HolderSearchTest.OwnerFindsTheSuccessorOf*`; `tests/faults/shard_roles/holder_pause_drops_upstream_without_ledger.py`.
