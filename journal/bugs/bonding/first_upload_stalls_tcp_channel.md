# The first upload stalled a TCP channel with a small path MTU

**Found by** a model that wrote none of the code, in the fix of [tcp_channel_below_mtu_1260.md](tcp_channel_below_mtu_1260.md).

**Symptom.** With UDP blocked and a path MTU of 1,200, a site's first large packets stopped both directions for 5 to 12 s.

**Cause.** The agent learned of the MTU only from a stall of a young connection, so an old one stalled twice. The owner's small
datagrams also kept the blocked connection in use.

**Fix.** After its first pong, a channel's first connection sends pings that fill two segments. If their pongs do not arrive, the
next connections use segments of 536 bytes. So they do if a stalled connection has had two retransmission timeouts while the owner's
data arrives. The first upload now loses nothing, and waits 0.1 s at a one-way delay of 50 ms and 1.5 s at 300 ms. A later fall of the MTU
delays packets by 1.5 s instead of 5.5 s at 50 ms. Small segments on every connection would cost all TCP channels 5%.

**Cost.** 2.5 kB in each direction per move to TCP. On a path with a small MTU, that move takes up to six round trips and 300 ms more.

**A second cause** made the test fail by chance at 300 ms: the link took the first wait for TCP's window of 5 kB for the channel's capacity, and needed seconds to raise it again. That was 1 of 7 runs, and 8 of 10 after
the pings of late joins, probably because they enlarge that window by one segment. The capacity of a TCP channel now at most halves in a round trip. Four of four runs then had 1.5 s (real processes, a busy machine).

**Long delays** had [a second stall](mtu_fall_stalls_tcp_download.md) after a fall of the MTU.

**Tests.** `TcpChannelTest.DialerUsesMinSegmentsOnlyIfItsProbeIsUnanswered`, and in `tests/faults/` `first_upload_stalls_tcp_channel.py` and
`mtu_fall_stalls_tcp_channel.py`.
