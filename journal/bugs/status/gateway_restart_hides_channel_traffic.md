# A gateway's restart hid a channel's traffic

**Found by** a model that wrote none of the code.

**Symptom.** After a gateway's restart, 250 datagrams raised the Prometheus counter by 50.

**Cause.** `ChannelMetrics` detected a new term by its epoch, but a new connection to a gateway begins a term in the same epoch.

**Fix.** The owner reports when the term started, and `ChannelMetrics` compares that.

**Cost.** None.

**Tests.** `ChannelHistory.ContinuesTheCountersInANewTerm` and `tests/faults/counters/restart_falsifies_channel_counters.py gateway_restart_hides_channel_traffic`.
