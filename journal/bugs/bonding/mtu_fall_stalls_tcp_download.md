# A fall of the path MTU stalled a TCP channel twice

**Found by** a model that wrote none of the code.

**Symptom.** At a one-way delay of 120 ms, a download stalled for 4 to 6 s when the path MTU fell to 1,200.

**Cause.** Only the stall of a connection under 10 s old led to small segments. An older one was replaced by another with full
segments, which stalled too.

**Fix.** The stall of any connection that has carried the channel leads to segments of 536 bytes. A reset does not. The longest delay is
now 1.7 to 1.8 s. Two retransmission timeouts while the owner's data arrives now also replace a connection that already has small segments.
Otherwise it would react later than others to a [withdrawn route](route_withdrawal_stalls_tcp_channels.md).

**Options that lost.** Neither was built. A probe on the next connection takes six more round trips. Segments that arrive out of order
would tell this stall from others, but only if the download has some small ones.

**Cost.** An outage of the uplink or a server's failure has the same effect. The headers then take 9% of an IPv4 TCP channel instead of 4%,
until it returns to UDP or the agent restarts.

**Still open.** A geostationary channel stalls once, for about 5 s. Its connection is replaced after four round trips and 300 ms of
silence, which is 2.7 s, and the next one needs a handshake. Replacing a connection at each request of the link
[starves such a channel](../../tcp_fallback.md#long-round-trips).

**Tests.** `TcpChannelTest.DialerUsesMinSegmentsAfterAnOldConnectionStallsButNotAfterAReset`; `tests/faults/bonding/mtu_fall_stalls_tcp.py mtu_fall_stalls_tcp_download`.
`mtu_fall_stalls_geostationary_tcp_channel.py` failed in 2 of 3 runs, and is marked as an intermittent failure.
