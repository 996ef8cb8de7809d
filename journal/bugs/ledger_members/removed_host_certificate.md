# A removed host kept its access to the ledger

Found by a model that wrote none of the code.

**Symptom.** The manual offered a group key change in place of erasing the disk, which leaves the host's certificate
valid.

**Cause.** No procedure replaced the authority.

**Fix.** The removal now includes a replacement in three steps, during which hosts trust both authorities.

**Tests.** `AuthorityTest.test_replacement_ends_access`.

**Cost and limits.** Three rolling restarts.
