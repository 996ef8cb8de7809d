# Trunks on a lossy fabric

## Problem

With 3% loss on every link between hosts, trunks stalled for 0.7 to over 1 s, and owners lost their bundles. On real hosts at an MTU of
1,500, relayed channels lost up to 36%. The fix had to work on Linux 6.1 with default settings.

All figures are from real processes or sockets in network namespaces on a shared 32-core EPYC machine, one run each, so they show only
large differences.

## The retransmission timeout

One TCP connection over veth, with 3% random loss each way and no segmentation offload. It wrote every 3.5 ms, with 7% of the rate in
the reverse direction. Each cell has the received rate in Mbit/s and the longest gap in ms.

| Option | 15 Mbit/s | 150 Mbit/s | 800 Mbit/s |
|---|---|---|---|
| CUBIC, as before | 15, 221 | 150, 230 | 672, 243 |
| CUBIC, and a tiny write after 2 ms with unacknowledged data | 15, 217 | 150, 280 | 706, 232 |
| BBR | 15, 218 | 75, 236 | 110, 699 |
| BBR and the tiny writes | 15, 224 | 90, 421 | 79, 839 |
| BBR, `rto_min` 5 ms on the route | 15, 27 | 150, 56 | 254, 219 |
| CUBIC, `rto_min` 5 ms on the route | 15, 29 | 150, 54 | 789, 67 |
| CUBIC, 12 ms on the socket, and linear timeouts (chosen) | 15, 47 | 150, 29 | 734, 141 |

Both first guesses were wrong. BBR should ignore loss, and was by far the worst. Extra writes should trigger fast retransmission, but
the stalls happen in recovery, where the congestion window admits no new segment. Only the timeout matters. Without loss, the chosen
option changed neither the CPU time (0.32 against 0.34 s at 800 Mbit/s) nor the retransmissions (none).

| Way to set it on 6.1 | Verdict |
|---|---|
| A route metric | Not a default. A process that clones routes leaves host state that goes stale. |
| A BPF iterator over sockets | Needs `CAP_PERFMON`, which can read kernel memory. |
| Own reliable transport over UDP | Not built. It would replace TCP's offloads, and the firewall rules of every deployment. |
| A BPF `setsockopt` hook that implements the options of Linux 6.15 | Chosen. The transport has one code path, and a new kernel loads nothing. It costs the server `CAP_BPF`. |

On Debian's 6.1.0-61 under QEMU at 15 Mbit/s, the longest gap was 215 ms without the program and 32 ms with it.
`lab/scenarios/lossy_fabric.toml` went from 98.8% delivered, a stall of 689 ms and 83 owner changes to 100%, 276 ms and none.

## Acknowledgements that wait for a read

At an MTU of 1,500 and 650 Mbit/s over twelve trunks, only 88 to 96% was delivered. The first suspect was the trunk's own window, which now shrinks only
after four late rounds; that did not cure it. `ss` showed a smoothed round trip of 1 ms beside a minimum of 6 us. The kernel withholds an
acknowledgement while unread data would shrink the window, and the worker reads every 2 ms.

| Receiver | Delivered |
|---|---|
| Automatic buffer | 95.1% |
| 16 MiB buffer, window clamp set before connecting | 95.6%; the kernel had reset the clamp |
| The same, with a clamp of 2 MiB set at each read | 99.99% |

The product sets 4 MiB once per readable event. Its cost on a clean fabric was not measured alone.

## Tunnel datagrams

A full-size site datagram plus 72 bytes of tunnel became two IP fragments. That doubles the loss. Worse, each incomplete one stays for 30 s
in the receiver's 4 MiB of reassembly memory, which held 2.35 MB a few seconds into the fault; when it is full, all fragments are dropped.

Splitting in the tunnel would still double the loss. Dropping oversized datagrams only where they are tunneled would make each change of
owner a path MTU black hole. So the owner always ignores larger upstream datagrams, which the agent's probes discover once, and caps
relayed channels downstream. Direct downstream datagrams, which carry most bytes, keep their size.
