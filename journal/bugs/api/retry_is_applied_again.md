# A retry with another token, or after the upgrade, was applied again

Found by two models that wrote none of the code, in a review of the API and in an upgrade from release 0.4.0.

**Symptom.** A suspension was repeated with its `Idempotency-Key` after a resumption, and suspended the subscriber again. That took a token with another name, or a first attempt under 0.4.0.

**Cause.** The key's hash had the token's name, and a token cannot be replaced without an outage under one name. The hash had also changed since 0.4.0, whose stored values then matched nothing.

**Fix.** The key belongs to the resource. A subscriber's record has the hash of 0.4.0 beside it, so a retry is recognized across the upgrade in both directions.

**Cost.** Two clients that use one key for one name now collide, with status 422. Each of a record's last 8 keys takes 9 more bytes. A repeated request for an enrolment token cannot
return it to another API token, from which its secret does not derive, and gets 409.

**Tests.** `RequestOrder.AChangeAppliesAtMostOnceAndNeverAfterALaterConfirmedOne`, `RequestOrder.RecognizesAKeyThatRelease040HasStored`, `Faults.retry_with_new_token_undoes_change`.
