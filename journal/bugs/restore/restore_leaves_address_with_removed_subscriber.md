# A restore left a removed subscriber its address

**Found by** a model that wrote none of the code.

**Symptom.** Names were removed and added again after the backup, and two of three hosts failed. After the restore, 6 of 16
former records were removed, but had their address and prefix and no quarantine. The address history named them as certain
holders.

**Cause.** `restore_names()` infers the removal from a higher id with the same name, but only set `is_removed`.

**Fix.** It calls `mark_removed()`, before any binding is restored. The bindings go into quarantine, and their history ends.

**Cost.** None.

**Limit.** A record that an earlier restore has left so is repaired only by the next restore.

**Tests.** `RestoreTest.QuarantinesTheBindingsOfASubscriberWhoseNameWasReused`,
`tests/faults/restore/restore_leaves_address_with_removed_subscriber.py`.
