# The withdrawal of a server's route stalls TCP channels

**Found by** a model that wrote none of the code. SIGTERM adds 0.35 to 0.45 s at a round trip of 80 ms, and 0.8 to 2 s at 200 ms. It is not fixed.

**Cause.** ECMP sends a connection's segments to another server, which resets it. The hash need not be consistent, so this also hits connections of
servers that stay. The agent's kernel ignores most of these resets, probably because the old server keeps sending and their sequence numbers are then
stale: in one run the servers sent 1,061 resets, and the sites accepted 49. `TcpDialer` keeps a connection on which data arrives.

**Attempt.** Replacing the connection whenever the link asks for a new port still gave 0.35 and 1.3 to 1.4 s. It also
[starves long channels](../../tcp_fallback.md#long-round-trips), so it was not kept.

**Why no reaction suffices.** The reset takes one round trip and the new handshake another, and the limit is one round trip and 200 ms. A fix needs a
second connection that is open before the withdrawal and survives it, and so a consistent hash, or an address for each server.

A warning from the group could also meet the limit, if agents then opened a connection every 100 ms until one followed the new route. Every TCP
channel of the group would have to do that at each change of the routes. It needs a new message, and was not built.

**Test.** `tests/faults/sigterm_stalls_tcp_channels.py` is expected to fail.
