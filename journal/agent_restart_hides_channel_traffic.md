# An agent's restart hides traffic from its channels' Prometheus counters

**Found by** a model that wrote none of the code.

**Symptom.** A site received about 200 datagrams, restarted its agent after a scrape, and received 250. The counter rose
by 51, as it did before d97df6ef.

**Cause.** `ChannelMetrics::Counter::add_sample()` detects a new term only by a lower value.

**Suggested fix.** Store the bundle's epoch with the counters, and count from 0 when it changes.

**Test.** `tests/faults/agent_restart_hides_channel_traffic.py`, which is expected to fail.
