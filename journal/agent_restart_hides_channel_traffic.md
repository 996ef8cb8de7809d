# An agent's restart hid a channel's traffic

**Found by** a model that wrote none of the code.

**Symptom.** After an agent's restart, 250 datagrams raised the Prometheus counter by 51.

**Cause.** [`ChannelMetrics`](agent_restart_lowers_channel_counters.md) detected a new term only by a lower value.

**Fix.** A new epoch also counts from 0.

**Cost.** None.

**Limit.** A new connection to a gateway begins a term in the same epoch, which still shows only as a lower value.

**Tests.** `ChannelHistory.ContinuesTheCountersInANewTerm` and `tests/faults/agent_restart_hides_channel_traffic.py`.
