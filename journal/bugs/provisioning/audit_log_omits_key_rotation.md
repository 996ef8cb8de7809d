# The audit log omitted the end of a key rotation

Found by a model that wrote none of the code.

**Symptom.** `history list` showed the old key as valid for ever.

**Cause.** The owner replaces the key at its first use, and wrote no audit record.

**Fix.** That commit includes the audit record.

**Tests.** `tests/faults/keys/audit_log_omits_completed_key_rotation.py`.
