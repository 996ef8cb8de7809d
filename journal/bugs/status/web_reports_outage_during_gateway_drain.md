# The web page reported an outage during a gateway's drain

**Found by** a model that wrote none of the code.

**Symptom.** With no fault, 1% of the responses for a site during drains had no counters, and said that the gateway did not answer.

**Cause.** Only `show bundle` repeated its query during a handover.

**Fix.** The retry is in `inspect_bundle`, which both use.

**Cost.** A response can take one more `--query-timeout`.

**Tests.** `tests/faults/status/web_reports_outage_during_gateway_drain.py`. `HolderRetryTest` covers the retry itself.
