# Trunks between points of presence

## Problem

A trunk fell to about 25 Mbit/s after its round trip rose from 4 to 25 ms, and at 20 ms with 0.1% loss. The goal is 500 Mbit/s at 30 ms and 0.1%.

All figures are from real processes on six CPUs of a busy machine, built with `-O1`, one run each.

## The window

The gateway took any delay above the lowest round trip that it had ever seen for a queue at the owner. A longer route, a retransmission and the
gateway's own long iterations all look like that.

| Option | Verdict |
|---|---|
| Let the lowest round trip expire | Not built. Under a standing queue it would rise by the target at each expiry, and it does not cover retransmissions. |
| Ask who the bottleneck is (chosen) | Each credit says whether the worker has had idle time, and `TCP_INFO` whether TCP has unsent bytes. If neither is the limit, a full window grows by half per round. Otherwise the old rule applies, with the kernel's smoothed round trip. |

With 600 sites and 4 ms rising to 25 ms, all bytes arrive. Before, 400 of 630 Mbit/s did.

## Loss

CUBIC's rate at that loss is its design. The kernel offers no other algorithm that ignores loss than BBR.

| Option | Verdict |
|---|---|
| BBR always | On a lossy local fabric it carries a third of CUBIC's rate ([trunk_loss.md](trunk_loss.md)). It also halts for 200 ms every 10 s. |
| 35 connections per trunk | Not built: the mesh is too large already. |
| A congestion control in BPF | The kernel accepts only programs with a GPL-compatible licence. |
| An own transport over UDP | Not built. It would not depend on the kernel's settings. |
| BBR while a path of 1 ms or more retransmits, restarted every 8 s (chosen) | The restart precedes BBR's halt. |

| Run | Delivered |
|---|---|
| One gateway, two servers of which one is 30 ms away with 0.1% loss; 45 ms after 18 s. Half of 1.05 Gbit/s takes that trunk. | 100%, calls' p99 76 ms |
| Four servers. The delay of 20 ms starts after the trunks have connected, and then 0.1% are lost for 10 s. | 80% |
| The same with `net.ipv4.tcp_min_rtt_wlen = 2` | 100% |

The wrong guess was that a restart of BBR measures the path again. It starts from the kernel's lowest round trip of the last 300 s, which in the second
run was that of the local link. The hosts' generated `sysctl.conf` therefore shortens that window, and the lab does the same.

## A congested link

The chosen rule trusted TCP's smoothed round trip. Behind a deep buffer that includes the queue, so the window grew with the delay that it caused.
Real processes on 8 CPUs of a busy machine, one run each: 9 servers and 3 gateways in three groups 30 ms apart, 200 sites, and about 170 Mbit/s offered to a link without drops.

| Link | Release 0.3.0 | Before | A round trip above 70 ms shrinks the window at once (chosen) |
|---|---|---|---|
| 1,000 Mbit/s | 100% | 100% | 100%; 68% in a run in which the relay itself was 150 ms late |
| 120 Mbit/s | | | 79%, no move, calls' p99 109 ms; 70% and 10 handovers with the relay 94 ms late |
| 70 Mbit/s | 50%, 56 bundles moved | 20%, 70% of the calls' packets lost | 45%, 22% of them lost |

At 70 Mbit/s the 18 smallest windows alone queue for 130 ms. A limit relative to the lowest round trip was rejected, because a trunk that connects during the congestion would raise it.
The cost is that a detour of over 70 ms now limits a trunk that connected before it to its smallest window. The zones' limit is 30 ms.
