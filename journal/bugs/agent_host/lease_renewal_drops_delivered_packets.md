# The first packets after an expired lease are lost, and count as delivered

**Found by** a model that wrote none of the code.

**Symptom.** After the only server had paused for 65 s, 34 to 42 downstream packets counted as delivered and never arrived.

**Cause.** The agent restored its addresses in `poll_lease`, after it had written the packets of the first datagrams to the
device. The kernel dropped them, because their destination was not local.

**Fix.** Without a lease, `dispatch_datagram` authenticates a datagram first, renews the lease, and then passes it to the link.

**Cost.** A datagram that arrives without a lease is decrypted twice.

**Tests.** `SubscriberLifeCycle.LeaseReturnsBeforeTheFirstDeliveryAndOnlyWithAnAuthenticDatagram` and
`tests/faults/agent_host/lease_renewal_drops_delivered_packets.py`.
