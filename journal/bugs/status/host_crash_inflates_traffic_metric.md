# A host's crash added a shard's whole traffic to its Prometheus rate

Found by a model that wrote none of the code.

**Symptom.** `increase()` gave 24 MB for a minute with 0.1 MB of traffic.

**Cause.** The restarted gateway continued from a checkpoint, a little below the last scrape. Prometheus takes any decrease for a reset to 0.
A shard that returned to a gateway likewise brought the traffic that another one had already reported.

**Fix.** The shard's counters have the label `tenure`, so each acquisition starts a new series. Counting from 0 at the first scrape would
need no label, but the values would no longer be the sums of the bundles' counters.

**Cost.** A new label, and rates omit the traffic between the scrapes around an acquisition. The packaged rules and dashboard already sum over it.

**Tests.** `Metrics.EachTenureOfAShardHasItsOwnSeries`, `tests/faults/status/host_crash_inflates_traffic_metric.py`.
