# `drain` drained a gateway's old record

Found by a model that wrote none of the code.

**Symptom.** A failed host's replacement had its name and a new id. `drain` reported success, and the gateway kept its shards.

**Cause.** The commands took the first record with the name. The earlier fix covered only the drain of a server.

**Fix.** Among records with one name, `drain` and `undrain` take the one that runs, and fail unless there is exactly one. `gateway remove`
and `server remove` take one that does not run. An answer counts only if it has the record's id, because the replacement may have the same address.

**Tests.** `tests/faults/shard_roles/gateway_drain_reports_success_for_old_record.py`, `Provisioning.RemovesTheEvictedRecordOfAServerThatHasANewId`.
