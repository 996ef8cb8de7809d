# An import failed if the last owner was removed after the backup

**Found by** a model that wrote none of the code.

**Symptom.** A suspended site's last owner was stopped before the backup and removed after it. After the restore, with the gateway
down, an unchanged import failed with "the ledger has no address of server 2".

**Cause.** [An earlier fix](restore_revives_removed_host.md) erased the member record that showed the orderly shutdown, and left
the bundle's `fenced_owner_id`.

**Fix.** The restore clears `fenced_owner_id` if the erased member had left, and no process knows a later epoch than the backup's.
After a later epoch the gateway must still confirm, unless `--stopped` names the server: it may have returned and be cut off.

**Cost.** None.

**Tests.** `RestoreTest.FencesAnOwnerRemovedAfterTheBackupOnlyIfItMayRun`,
`tests/faults/provisioning/import_fails_without_last_owner.py import_fails_for_owner_removed_after_backup`.
