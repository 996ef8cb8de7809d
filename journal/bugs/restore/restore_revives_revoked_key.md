# A restore revives a revoked key

**Found by** a model that wrote none of the code.

**Symptom.** A group had been restored once. Another router used a subscriber's token, and the operator revoked its key by naming the original one.
The restore of a backup from before the revocation, with every server running, gave the subscriber the revoked key without a warning.

**Cause.** `EnrolmentService::handle_record` and `Handshaker::Identity::complete_key_rotation` change the key and leave its origin in the record.
`plan_records` in `src/provisioning/provisioning.cpp` calls `clear_outdated_origins` only after its edit, when the digest matches again. The revocation
thus has the version from before the first restore. Only the enrolment was run. By its source, 15c68c6 has no origins and lacks the bug.

**Test.** `tests/faults/restore/restore_revives_revoked_key.py`, an expected failure.
