# A revoked token went on reading

Found by a model that wrote none of the code, with an API host that could not reach the ledger.

**Symptom.** That host still answered queries 60 s after `api-token remove`. A connected host did so for up to 0.5 s. Wrong tokens took the contexts of the slow requests, which then got 429.

**Cause.** A query checked the host's copy of the ledger, at any age.

**Fix.** Every request reads its token from the ledger, and the copy is gone. Concurrent requests share one read on a connection of its own, so wrong tokens take no context, and cause at most one
ledger request at a time. A change is also conditional on its token's record. A tester of this fix found that a running capture still returned later packets, so a
capture and a speed test check the token again at their end (`Faults.revoked_token_goes_on_capturing`). A limit on the copy's age was rejected: `api-token remove` would have to wait for it, and trust the clocks' rates.

**Cost.** Each query takes one round trip through the ledger's log, which was not measured. A host without the ledger answers every token with 503, also for `/v1/status`, `/metrics` and the page. The `--token-file` password and a loopback address without a token still read.

**Tests.** `Faults.revoked_token_is_accepted`, `ApiLedgerTest.EachOfManyConcurrentTokenReadsSeesTheWritesBeforeIt`. `Faults.api_client_cannot_provision` read the status with a token during an
outage. It now does so with the password, and expects 503 for the token.
