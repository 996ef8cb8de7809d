# An agent's restart lowered its channels' Prometheus counters

**Found by** a model that wrote none of the code.

**Symptom.** `stackbond_channel_*_total` fell to about 0, with the same owner and gateway.

**Cause.** Each term has a new `OwnerLink`, whose counters were exported under the same labels.

**Fix.** `ChannelMetrics` keeps each exported total, and adds the increase since the previous scrape. A lower value counts from 0,
as in Prometheus, so rates stay the same. A label for the term would create new series at each redial.

**Cost.** About 130 bytes per channel, until 10 minutes after the bundle has left the server. As before, these counters lack the
traffic between a term's last scrape and its end.

**Tests.** `ChannelHistory.ContinuesTheCountersInANewTerm` and `tests/faults/counters/restart_falsifies_channel_counters.py agent_restart_lowers_channel_counters`.
