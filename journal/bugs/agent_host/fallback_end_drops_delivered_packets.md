# The first packets after a fallback are lost, and count as delivered

**Found by** a model that wrote none of the code.

**Symptom.** With `rp_filter = 1`, 35 or 36 downstream packets at the end of a fallback counted as delivered and never arrived.

**Cause.** The routes into the device returned in `SiteRouting::poll`, after the packets of the first datagrams had been written.

**Fix.** `SiteRouting::prepare_delivery` ends the fallback before a packet is written.

**Twins,** found by reading and not reproduced. The pacer and the coalescer could hold delivered packets when the end of a session or
of a lease, or the agent's stop, removed the addresses. They are now flushed first. The end of a suspension is not affected: it starts
a session, which sets the addresses and routes before any data.

**Cost.** One read of the owner's contact for each packet.

**Tests.** `SiteRoutingTest.EndsAFallbackBeforeADeliveryOnlyAfterNewContact`, `DeliveryPacerTest.FlushesTheWholeBacklog` and
`tests/faults/agent_host/fallback_end_drops_delivered_packets.py`. No test covers the daemon's calls of the flush.
