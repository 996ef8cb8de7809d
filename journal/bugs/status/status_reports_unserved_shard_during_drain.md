# `status` reported an unserved shard during a gateway's drain

**Found by** a model that wrote none of the code.

**Symptom.** With no fault, 2 to 3% of the reports during drains had the critical problem `shard_unserved`.

**Cause.** The gateways answer at different times. The successor answered before a handover, and the holder after it.

**Fix.** `observe_group` repeats the queries while no gateway lists a shard whose recorded holder answers.

**Cost.** If such a shard really is unserved, the report takes one more `--query-timeout`.

**Tests.** `HolderRetryTest.RepeatsTheGatewayQueriesWhileAShardIsBetweenHolders` and
`tests/faults/status/status_reports_unserved_shard_during_drain.py`.
