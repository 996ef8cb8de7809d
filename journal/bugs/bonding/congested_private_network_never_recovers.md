# A congested link between the hosts never recovers

**Found by** a model that wrote none of the code.

**Symptom.** 25 s after a burst of 6 s had filled the link, an eighth of the traffic arrived, and sites had stalled for 37 s.

**Cause.** The queue exceeded the fixed timeouts of trunks and sites. The datagrams of the resulting searches, which have no congestion
control, then filled the link by themselves, and no trunk could connect through them.

**Fix.** `CongestionMonitor` finds the queue from the heartbeats. The trunks' timeouts then follow the round trip, sites get those of a
late owner, and a falling share of the search traffic is admitted. [congested_links.md](../../congested_links.md) has the figures.

**Cost.** During congestion, joins are refused with `timeout` more often, and a site that needs relayed replies loses most of them. A
route that becomes over 70 ms longer counts as congestion for a second per 8 ms of the excess.

**Tests.** `CongestedLinkTest`, `CongestionMonitorTest` and `tests/faults/bonding/congested_private_network_never_recovers.py`.
