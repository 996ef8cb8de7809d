# A restore of a newer backup erases a server that nobody removed

**Found by** a model that wrote none of the code.

**Symptom.** A server was added between two backups, and then stopped. After restores of the older and then the newer
backup it was missing, with the warning that it "was removed after the backup". Before a9d2b499 it stayed.

**Cause.** `derive_lineage()` stores the revision that the running processes had reached, but the first restore does not
store their newer process records. The second one takes the missing record for a removal.

**Suggested fix.** Restore the process records that only the copies have.

**Test.** `tests/faults/restore_of_newer_backup_erases_server.py`, which is expected to fail.
