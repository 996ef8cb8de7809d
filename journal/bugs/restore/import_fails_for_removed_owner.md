# An import failed after a restore because of a removed server

**Found by** a model that wrote none of the code.

**Symptom.** A suspended subscriber's last owner was removed. After the restore of the stopped group, an unchanged import failed
with "the traffic of farm may continue".

**Cause.** The restore cleared `fenced_owner_id` only for stopped members of the backup.

**Fix.** It clears every one if no server has answered and every silent process is named with `--stopped`.

**Cost.** None.

**Tests.** `RestoreTest.FencesNoRemovedOwnerIfAllServersAreStopped`, `tests/faults/provisioning/import_fails_without_last_owner.py import_fails_for_removed_owner`.
