# `subscriber usage` fails while a shard moves

**Found by.** A model that wrote none of the code.

**Symptom.** During a gateway's drain, about 2% of the calls fail with "has the counters of 2 of 3 subscribers", although every gateway
answers. `history snapshot-usage` shares the code. `show bundle --json` has null for `up` and `down`, which also failed the set-up of
fault tests.

**Cause.** The commands read the holders once. In a handover, the recorded holder no longer, or not yet, serves the shard. If it stopped
serving while the command waited for its checkpoint, the command waited until its timeout for a confirmation that could not come.

**Fix.** `retry_during_handover()` reads the holders again and repeats the query if a gateway has answered without the counters, or if a
query has failed and a holder has changed. The wait for a checkpoint ends when the gateway no longer has the bundle. The web page and
`stackbond-radius` already poll, and do not use the retry.

**Cost.** If a holder answers but never serves its shard, `subscriber usage` fails 5 s later, and `show bundle` takes one more
`--query-timeout`.

**Tests.** `tests/faults/status/usage_fails_during_gateway_drain.py` and `HolderRetryTest`.
