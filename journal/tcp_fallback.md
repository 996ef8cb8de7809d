# Channels over TCP

## The problem

Some uplinks drop UDP. Their channel stayed down, and a router with only such uplinks could neither enrol nor join.

## Where TCP ends at the server

| Option | Why it lost |
|---|---|
| A proxy process that sends each datagram on as local UDP | The worker would see the proxy's address, so cookies, per-source limits and `show bundle` would be wrong. |
| One thread for all connections, with queues to the workers | An allocation and a wake-up per datagram, and one core for all TCP sites. |
| A listener per worker | The kernel cannot steer by the bundle before data arrives, and a flood of connections would take the workers' time. |
| **A listener thread that peeks at 10 bytes and passes the socket to the bundle's worker** | Chosen. |

A TCP path has the local port 0. No server publishes that port, so the existing rule for direct return already relays it, and the
tunnel format is unchanged. The UDP path gains one comparison of ports per received datagram and one addition per scheduling decision.

A connection counts as authenticated when an owner sends data on it. That needs no new message, and no key at the ingress server.

## When to fall back

Silence alone says little: a failed owner looks the same, and 160,000 channels would then all connect. Sending each datagram over both
transports would double the requests during the worst moments. A ping that any worker answers separates the two causes, and a
connection is opened only when pings go unanswered.

## Calls, and congestion control

Measured with `tests/installation/tcp_fallback_benchmark.py` on real processes, on a **busy** 32-core machine, in 1 to 3 runs of 15 s per
direction. Two uplinks have 25 Mbit/s and round trips of 20 and 50 ms. The first one has the loss, and is the first to use TCP. A cell is the
goodput of one CUBIC flow in Mbit/s, and the p99 round trip of a ping beside it in ms. The second uplink alone has at most 23 Mbit/s.

| TCP channels, loss | UDP only | Reno | BBR | CUBIC, and BBR after losses |
|---|---|---|---|---|
| One, none | 44 to 45; 54 to 62 | 45; 70 to 72 | 41 to 43; 71 to 74 | 45; 73 to 74 |
| One, 1% | 44 to 45; 95 to 111 | 25 to 26; 70 to 72 | 41 to 42; 70 to 73 | 41; 74 to 77 |
| Both, none | | Not measured | 38 to 40; 171 to 198 | 44; 56 to 66 |
| Both, 1% | | Not measured | 36 to 40; 203 to 383 | 38 to 40; 154 to 161 |

The scheduler adds 200 ms to a TCP channel's delay. It is then slow beside a UDP channel and uses late binding, so its losses never reach
the call. The price is that the call takes the UDP channel even if that is somewhat slower.

The first guess was that the system's default algorithm would do. It looked good only because the test machine's default is BBR. The second
guess, BBR everywhere, tripled the delay of a call without any loss, probably through its pause for measuring the round trip. A stream now starts with
CUBIC and changes to BBR above one retransmission per MiB.

## Long round trips

These are single runs of the same benchmark with one uplink of 640 ms. At first the agent replaced a connection whenever the link asked for a
new port. A wait for TCP's congestion window looks like a stall, so the channel kept returning to slow start, and carried 1 to 2 Mbit/s at 0.2%
loss. A frozen server stalled it for 11 s. A connection now stays while an owner's data arrives on it.

Without loss the channel then reaches UDP's 21 Mbit/s, and a server's stop, crash or freeze stalls it for 2.6 to 4.9 s. At 0.2% loss it still
carries only 2 Mbit/s, against 8 over UDP. The likely cause is that the link takes each retransmission's delay for a queue. This is not solved.
