# The host's qdisc reordered Geneve packets by their DSCP

**Found by.** A model that wrote none of the code.

**Symptom.** A site sent bursts with the code points 0 and AF21. Behind a short queue at the gateway's interface, 113 to 163 of 2,000
sequence numbers reached the router after a higher one.

**Cause.** The gateway copies the inner traffic class to the outer header with `IP_TOS`, from which Linux derives the packet's priority.
`pfifo_fast` has three bands and serves them by that priority. It is the kernel's default, and the gateway installs it in place of
`fq_codel`. A probe could overtake the packets that it confirms in the same way.

**Fix.** The egress filter sets the priority of each packet of the gateway's writers to 0. The outer DSCP stays. Plain IP and Geneve
over IPv6 had that priority already.

**Option that lost.** Installing `pfifo` takes the priority from BFD, and does not help where `pfifo_fast` is already installed.

**Cost.** A subscriber's DSCP selects no band in the host's qdisc.

**Not covered.** A qdisc or a switch that the operator configures to classify by DSCP. With TUN, the host forwards the packets like a
router, and may reorder those of different code points.

**Tests.** `GeneveLinkTest.KeepsTheOrderOfTrafficClassesInAQdiscWithBands`; `tests/faults/core_port/geneve_queue_reorders_traffic_classes.py`.
