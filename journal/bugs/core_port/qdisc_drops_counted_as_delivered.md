# What the host's qdisc dropped counted as delivered

**Found by.** A model that wrote none of the code, by reading.

**Symptom.** `fq_codel`, the default of Debian, accepts a packet and drops it later. The probes have a queue of their own and return,
so the packet was acknowledged and billed.

**Cause.** The gateway learns only of a drop at the tail, from the result of its write.

**Fix.** At its start and then every second, a gateway with plain IP or Geneve replaces each `fq_codel`, `codel`, `sfq`, `hhf` and
`pfifo_head_drop` of its interface with `pfifo_fast`, and logs that. A shaper above such a qdisc stays. The drops count as `core_port`.

**Options that lost.** The qdisc's drop counter includes the host's other traffic, and reading it before each acknowledgement would
make the packet path wait for the kernel's routing lock. `PACKET_QDISC_BYPASS` skips the lease's deadline filter.

**Cost.** The interface's other traffic loses its fair queueing, also after the gateway has stopped. The replacement discards what
is queued.

**Not fixed.** `cake` is a shaper too, and is left alone. With TUN, the host routes the packets through interfaces that the gateway
does not know. The test kernel has no `fq_codel`, so the test uses `pfifo_head_drop`, and no test covers the kernel's default `mq`.

**Impossible.** Loss behind the interface, between two probes that return. An IP router and a Geneve peer acknowledge nothing, so
the gateway receives exactly the same in a run that drops one packet there and in a run that does not. Whatever it counts is wrong in
one of them. More probes do not help, because a filter or a queue can drop the packet and pass every probe. Sending it again would
duplicate it in the other run.

**Tests.** `IpLinkTest.ReplacesAQdiscThatDropsAcceptedPackets`; `tests/faults/counters/core_link_loss_counted_as_delivered.py`, expected to
fail.
