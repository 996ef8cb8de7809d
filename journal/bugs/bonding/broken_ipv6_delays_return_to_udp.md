# A broken address family delays the return to UDP

**Found by** a model that wrote none of the code.

**Symptom.** With a dual-stack name and an ISP that dropped IPv6, a TCP channel returned to UDP after up to 11.6 s instead of
about 7 s.

**Cause.** The pings alternate between the families, at intervals of up to 5 s, so the working family had one every 10 s.

**Fix.** `max_ping_interval` applies to each family: `TransportSelector` halves it while the pings alternate.

**Rejected.** Two simultaneous pings would reach the four pongs of a return in two rounds, and exceed `max_retired_port_count`.

**Cost.** Such an uplink sends twice as many pings in a long failure.

**Tests.** `TransportSelectorTest.ReturnsInTimeIfOnlyOneAddressFamilyWorks` and
`tests/faults/agent_host/broken_ipv6_delays_return_to_udp.py`.
