# A TCP channel carried nothing on a path MTU below 1,260

**Found by** a model that wrote none of the code. With UDP blocked and no ICMP, the first large packet stopped the site for good.

**Cause.** Every connection had segments of 1,220 bytes. The channel's own MTU search cannot help, because TCP fills its segments.

**Fix.** If a connection carries the channel and stalls within 10 s of its start, the next ones announce a segment size of 536 bytes, which
binds the server too. A path MTU that fell to 576 under traffic delayed packets by 1.0 s and lost none.

**Cost.** Two server faults within 10 s have the same effect. The headers then take 9% of the channel instead of 4%, until it returns to UDP or
the agent restarts.

**Test.** `tests/faults/bonding/tcp_channel_stalls_below_mtu_1260.py`.
