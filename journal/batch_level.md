# Longer batches on a busy worker

## Problem

A worker took 0.82 CPUs at the peak, and servers 54% of all CPU time. The aim was half of that. A send to a site costs about 4 us in the kernel
whatever its size, and there were 0.24 per downstream packet. Each also causes a poll and part of a receipt, on state that has left the cache.

## Method

All figures are from real processes in [dilated time](time_dilation.md), built with -O3 and without link-time optimization, on 5 CPUs of an AMD EPYC
virtual machine of family 25 whose other CPUs ran builds. The load is a slice of `peak`: 1 to 3 servers with 1,667 sites and 2.5 Gbit/s each. Times are ns
of the server's CPU per downstream packet. Equal runs differed by up to 15%, so variants ran at the same time, or took turns of 100 ms inside each worker.
Turns of equal variants differed by about 2%.

## Design

A worker counts the bundles that had 8 packets or datagrams in 250 ms. Each 100 raise its *batch level*, up to 3. A level adds `batch_delay_ms` once more,
and lengthens a burst by 4 ms up to 12. The owner tells the level to each agent that accepts it, in two bits of the flags.

| Measure of load | Verdict |
|---|---|
| Busy time | It falls when the level rises, so the level would oscillate. Dilated time and the simulator hide it. |
| Packets per second | One fast site would count as busy, although its batches are full already. |
| Active bundles | Chosen. Each causes one batch per delay, whatever its rate. |

A link stays at level 0 while it has a call, a marked packet or a flow that has been real-time for 2 s. `FlowProfile` calls a flow real-time after 240 ms.
That would exempt nearly all of the lab's bursts, and also any download that is merely limited by its sender.

At level 0, a packet that is not bulk ends the batch. That covers the first eight packets of each flow and the slow start of TCP. At a higher level it waits for 2 ms
per level, if the link's previous packet is recent. A call therefore has up to 6 ms more delay in its first 0.3 s.

## Steps

| Change | Method | Result |
|---|---|---|
| Level 0, 2 and 3, the last without the exemption for real-time flows | At the same time | 5,610, 5,025 and 4,950 ns, with 0.21, 0.12 and 0.09 bursts per packet |
| Level 3 against 0 in the final code, with the two changes that depend on it | Turns | 4,249 against 5,023 |
| Payloads are prefetched two packets ahead, into the L2 cache | Turns | -4%. Into the L1 cache, -2%. Four packets ahead gained nothing. |
| The same for a single flow's backlog, and for the pool blocks that it is copied to | Two profiles of `bench/tcp_efficiency.py` with equal AES-GCM time | -3.7% of the servers in that workload |
| A packet that joins a backlog causes no poll for 2 ms per level | Turns | -1%, within the noise |
| A poll does not compare the checkpoint's fields | Turns | -1%, within the noise |
| Receipts take the peer's only channel without a schedule | Counted | 0.028 schedules per packet fell to 0.008, at about 1.5 us each |
| Iterations of 3 ms instead of 2 | Turns | -4% |
| No prefetch of the flow queue's cold fields; prefetches of the lookups and of the channels that are due; a set-associative `NextHopCache` | Not measured alone | |

The longer iteration first applied at any level. With two servers it raised the p99 delay of calls from 9.2 to 10.2 ms, and from 9.5 to 9.9. It now applies only
while a tunnel's write is held. That write then leaves after one iteration of 3 ms instead of two of 2 ms. [Tunnel batches](tunnel_batches.md) has the other steps.

With the gateways' work and the cells, against the session's first commit, one run each:

| Load | Servers' CPU-seconds | Gbit per CPU-second | Calls' p99, ms |
|---|---|---|---|
| 3 servers at the peak's rates, of which one crashes | 14.7 to 11.6 | 0.75 to 1.07 | The longest stall of an orphan fell from 854 to 747 ms. |
| `small_packets`, at the same time, with 3 ms | 7.3 to 5.1 | 0.065 to 0.088 | 9.5 to 9.9 |
| `upstream_heavy`, likewise | 6.7 to 5.3 | 0.61 to 0.75 | 9.2 to 10.2 |
| `upstream_heavy` with the final rule, while the machine was slower | 8.2 to 7.0 | 0.49 to 0.63 | 12.3 to 11.8 |
| A quarter of `light_sites`, at the same time | 7.6 to 7.3 | 0.186 to 0.205 | 9.1 to 9.5 |
| The same, one after the other, the new one under `perf` | 7.5 to 9.0 | 0.255 to 0.229 | 9.4 to 10.2 |

In real time on an idle machine with 32 CPUs, commit d96dc3d8 against a97a3ae0 gave 1.28 times on `small_packets` and 1.25 on `upstream_heavy`, with no higher p99
(medians of three alternating runs). **On `six_servers` it gave 1.14, and the servers' time fell by only 4%.** That load saturates the machine, and calls had a p99 of 25 to 62 ms.
A late worker already has long batches, which may explain the difference from the slices. That was not traced.

With level 3 forced in the simulator, 299 of 300 random fault plans and 60 of 60 drain plans passed, against 298 and 60 without. None had a safety or counter failure.

## What failed

- **Keeping packets outside the link until their batch leaves.** Enqueueing touches 17 cache lines and took 640 ns of the profile. A stage per bundle took the packets
  of known bulk flows with two lines, and held 60 to 80% of all packets. It gave 4,905 against 4,870, and with link-time optimization 4,451 against 4,338. The
  prefetch pipeline had hidden those misses already, and the headers were cold by the time of the flush. The review had measured the same with a simpler rule.
- **Receipts after 120 ms instead of 60** saved 0.01 datagrams per packet, and 3% within the noise. A failed channel would be noticed 60 ms later, so it was not kept.
- **One worker instead of two** saved 4% with one server, and would need 1.0 CPUs.
- **A send queue of 32 KB, and linear frames of up to 16 KB:** nothing, as in [server_io.md](server_io.md).
- The shortcut for receipts first applied at every level. It changed which datagrams two link tests lost, and one or the other then missed its limit by 2 to 19%. A
  worker at level 0 has no need for it.

## The distance to the roofline

**The aim is missed: at the peak's rates a worker's cost fell by a fifth to a third, not by half.** I expected the cost per batch to dominate. It was about a third of the time.

| Part, ns | Before | After | Bound on this machine |
|---|---|---|---|
| AES-GCM, twice | 640 | 510 | The same. It follows the load of the sibling CPU. |
| Copies: from the trunk, into a datagram, into the kernel | 650 | 600 | About 450 |
| Sends to sites and tunnels, without that copy | 1,290 | 770 | About 500. The lab's receiver is over half of both. |
| Trunks, tunnel reads and wake-ups | 630 | 350 | About 200 |
| The link and the worker | 2,560 | 1,890 | 400 in the review's prototype, which had no congestion control |
| **Sum** | **5,770** | **4,120** | **About 2,100** |

The two columns are from different runs, and the second has one server and no tunnels. One core of this machine loads a cold cache line in 8 to 12 ns at best, and a packet
touches about 80. The link's time is spread over 200 functions, of which none has 2% of the total.

Light sites gain least. Their packets are further apart than any batch, so each costs a send, and with calls, keepalives and receipts there are 1.5 datagrams in each
direction per packet. Writing single datagrams in batches through BPF, as gateways do, would save an estimated 8% there and 1.5% at the peak. It is not built.
