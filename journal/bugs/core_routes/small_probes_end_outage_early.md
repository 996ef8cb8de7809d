# Small probes ended an outage while large packets were still lost

**Symptom.** When the routers' large packets did not reach a holder, the listed outage ended with the handover. What the routers sent to that
host afterwards was in no counter: 2 packets in the audit, and 54 with BGP updates that were 2 s late (real processes).

**Cause.** The successor's block probes have 80 bytes. They passed the low MTU, and the previous holder forwarded them. The successor took
its own full-size probes, which use its own link, as the proof of their path's MTU.

**Fix.** A gateway forwards no probe of a router and family whose full-size probes do not return to it. Full-size block probes would also do,
but a standby sends up to four for each shard, path and round while it watches. Without link probes a low MTU looks like missing routes, so such a port forwards none in that state either.

**Tests.** `small_probes_end_outage_early.py` and `PathTargetTest.CollectsNoProbeOfAPathThatDropsFullSizePackets`.
