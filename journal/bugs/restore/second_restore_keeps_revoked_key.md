# A second restore keeps a key that its backup has revoked

**Found by** a model that wrote none of the code.

**Symptom.** The outdated backup had a rotation to a key that the newest had revoked. The router with that key dialled between the restores, and
no command ran. After the second restore it still carried traffic, and the subscriber lacked the replacement key.

**Cause.** `Handshaker::Identity::complete_key_rotation` voids the key's origin, so `get_field_version` in `src/provisioning/record_origin.cpp` dates the key
by the completion, not by the `rotate-key` command. [The fix for single settings](second_restore_drops_setting_after_other_change.md) names this
limit. 15c68c6 was not run.

**Test.** `tests/faults/restore/second_restore_keeps_revoked_key.py`, an expected failure.
