# The withdrawal of a server's route stalls TCP channels

**Found by** a model that wrote none of the code. SIGTERM adds 0.35 to 0.45 s at a round trip of 80 ms, and 0.8 to 2 s at 200 ms. It is shorter now, and not fixed.

**Cause.** ECMP sends a connection's segments to another server, which resets it. The hash need not be consistent, so this also hits connections of
servers that stay. The agent's kernel ignores most of these resets, probably because the old server keeps sending and their sequence numbers are then
stale: in one run the servers sent 1,061 resets, and the sites accepted 49. `TcpDialer` keeps a connection on which data arrives.

**Attempt.** Replacing the connection whenever the link asks for a new port still gave 0.35 and 1.3 to 1.4 s. It also
[starves long channels](../../tcp_fallback.md#long-round-trips), so it was not kept.

**Partial fix.** Each stall of the link opens a second connection. It takes over if its handshake ends before the kernel has counted any further acknowledgement on the first, so a wait for TCP's window
replaces nothing. Both ends then resume the channel at once, without a probe's round trip. In two runs each on a starved machine, the added delay at a round trip of 200 ms went from 815 to 1,814 ms
to 682 to 855, against a limit of 400. At 80 ms it stayed at 340 to 550, against 280. The least that it can add is two round trips and the link's timeout margin. A move of the bundle at the same time probably adds the rest.

**Why no reaction suffices.** The reset takes one round trip and the new handshake another, and the limit is one round trip and 200 ms. A fix needs a
second connection that is open before the withdrawal and survives it, and so a consistent hash, or an address for each server.

A warning from the group could also meet the limit, if agents then opened a connection every 100 ms until one followed the new route. Every TCP
channel of the group would have to do that at each change of the routes. It needs a new message, and a withdrawal that waits for a round trip, and was not built.

**Test.** `tests/faults/bonding/sigterm_stalls_tcp_channels.py` is expected to fail.
