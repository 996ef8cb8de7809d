# The right backup removes a subscriber that was added again

**Found by** a model that wrote none of the code.

**Symptom.** After an outdated restore, the operator added a lost subscriber again, as the manual says. The right backup's restore then removed the original, whose id the site had.

**Cause.** `rebuild_names` assumed that a name is reused only after a removal.

**Fix.** A subscriber that is added with a withheld address records that. If a restore finds the original with that name, address and key, and the replacement has
neither joined nor been changed, it removes the replacement and renames it to `duplicate-ID`.

**Limit.** A replacement that has joined, has another key or address, or was changed later is the operator's latest word. The original is then removed, with a warning.

**Test.** `RestoreTest.PrefersALostSubscriberToItsReplacementUnlessThatHasBeenUsed`, `tests/faults/restore/right_backup_removes_readded_subscribers.py`.
