# With a session limit, an unusable answer was not tried again

**Found by** a model that wrote none of the code.

**Symptom.** An answer named an address outside the pools. After `pool add` it was not applied, and its error stayed.

**Cause.** A retry was a new Access-Request, which the limit rejects during the session.

**Fix.** The leader keeps the unusable answer, and applies it again after each such rejection. A new leader does not have it.

**Tests.** `AuthorizationTest.RetriesAnUnusableAnswerDuringASessionAtItsLimit`, `tests/faults/radius/session_limit_ends_retries_of_answer.py`.
