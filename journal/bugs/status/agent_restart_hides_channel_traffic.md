# An agent's restart hid a channel's traffic

**Found by** a model that wrote none of the code.

**Symptom.** After an agent's restart, 250 datagrams raised the Prometheus counter by 51.

**Cause.** [`ChannelMetrics`](agent_restart_lowers_channel_counters.md) detected a new term only by a lower value.

**Fix.** A new epoch also counts from 0, and since [a later fix](gateway_restart_hides_channel_traffic.md) every new term.

**Cost.** None.

**Tests.** `ChannelHistory.ContinuesTheCountersInANewTerm` and `tests/faults/counters/restart_falsifies_channel_counters.py agent_restart_hides_channel_traffic`.
