# A repeated `PUT` with an old `version` replaced a newer profile

**Found by** a model that wrote none of the code. A client sent a profile with the `version` that it had read, another changed the profile, and the first
repeated its request without a conditional header. The older text won, with status 200.

**Cause.** The API accepted `version` in the body and ignored it.

**Fix.** A stored version above the request's refuses another text with status 409, in the transaction's own read.

**Test.** `api_retry_repeats_change`.
