# The key of a subscriber that had not enrolled was ignored

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** After `subscriber token --add`, `subscriber add --public-key` and `import` succeeded without storing the key.

**Cause.** `RecordEditor::apply_keys` set the key only in a new record. The check for another key passed, because the
absent next key equalled the absent current key.

**Fix.** Every record without a key takes the given one. The token stays valid, as it does for any subscriber with a key.

**Tests.** `Provisioning.StoresTheFirstKeyOfAnExistingSubscriber`, `tests/faults/keys/key_of_unenrolled_subscriber_is_ignored.py`.
