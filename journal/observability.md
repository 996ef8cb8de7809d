# Observability without a cost to the data plane

## Problem

An operator could not tell why a site was slow, why a bundle had moved, or how much reserve the group had. `status` read
every bundle record and every address binding, and a gateway's status walked all its bundles on the data-plane thread.
The targets with 40,000 subscribers were 200 ms for `status` and `show bundle` and 100 ms for a scrape, with at most a few
bytes more per ledger commit and no further message per auction.

All figures are measured on real processes, on a 32-core AMD EPYC VM that other builds kept at a load average of 55 to 115.
docs/monitoring.md has the current ones.

## Where the epoch history lives

| Option | Cost | Survives |
|---|---|---|
| The last four epochs in the bundle record | An estimated 14 bytes each, on every commit, watch event and award; bids would not fit. It needs a wall clock in sans-I/O code. Not built. | Everything |
| In the owner's memory | The bids would have to travel in the award. Not built. | Not the failure that it should explain |
| **In both coordinators' memory** | No byte and no message: the reason follows from two successive records, which they watch anyway. At most 3 MB per server. | One failure |

The last one loses the history in a restart of all servers. `stackbond_server_epoch_changes_total` keeps the counts.

## Channel rates

1. **Two queries 100 ms apart.** It cost the servers nothing, and was right for a saturating download (94.6 Mbit/s against
   97.5 over 2 s). But `iperf3 -b 8M` sends a 128 KiB burst every 130 ms: an 8 Mbit/s download was diagnosed as an upload
   of 0.2 Mbit/s, and a 3 Mbit/s upload as idle. It also brought `show bundle` to 198 ms. Commit 9fb8cf0.
2. **Two samples of the counters at the owner**, taken at most once a second at a checkpoint, so an idle bundle costs
   nothing. The same transfers read 8.8 and 3.1 Mbit/s with headers. Chosen.

Wrong guess: that a new link's byte counters start at 0 and only grow by what it sends. The agent's usage frame raises them
to the session's totals, and after a drain the web page plotted 950 Mbit/s on a 25 Mbit/s channel. No test had moved the
bundle; a screenshot showed it. The meter now uses only the link's own bytes.

## Counting bundles

Reading and listing 40,000 records (`show bundles`) takes 0.7 to 0.9 s. `status` instead asks each server to count the partitions
for which it ranks first, and reads the ledger only if the answers do not cover each partition exactly once: 77 to 114 ms
(medians of three runs). Most of the rest is the start of the process (34 ms) and of gRPC. One read of the group's prefix
instead of three took `status` from 104 to 93 ms and `show bundle` from 127 to 116 ms (30 alternating calls, 5 servers).

Beside an 800-site lab, Chromium and other builds (load average over 100), the medians were 298 and 223 ms.

## Metrics

The HTTP threads query their own process with the management protocol. That needs no lock or atomic counter on the packet
path, and `/healthz` then proves that the event loop runs.

Totals by loss reason are sums over all bundles. Keeping them incrementally would have touched every operation of
`BundleAccount`, including restores. A scrape instead reads pages of 2,048 bundles: 3.5 ms of the gateway's thread per
scrape with 40,000 subscribers on two gateways. The sums carry a `shard` label, because a takeover moves a shard's lifetime
totals to another process, which Prometheus would take for a burst.

## Capture

At the gateway and not at the owner: it has one thread, sees both directions in clear, and outlives owner changes. The price
is that it shows no channel datagrams. Without a capture it costs one comparison per packet.
