# Acknowledge after the core

## Problem

An acknowledged packet must be delivered. An owner that acknowledges on arrival and is then fenced is alive and cannot
deliver.

| Option | Verdict |
|---|---|
| Acknowledge on arrival at the owner | Built only as a planted defect. The checker reports `acknowledged_lost` (`tests/planted_defects`). |
| Acknowledge after the gateway's write, and keep each packet at the agent until then | Chosen. |

## What building it showed

- **Two kinds of feedback are necessary.** Congestion control and repair need a receipt per datagram at once. The
  acknowledgement can be late and sparse, so it rides on other datagrams.
- **An owner failure loses nothing upstream.** Measured on real processes: 0 upstream packets lost in each of 15 runs at
  `--scale 0.05` with a crashed, paused or cut-off owner, or three at once, and in a crash among 40,000 sites. The same runs
  lost 405 to 3,182 downstream packets, which have no such retention; all were counted.
- **The gateway must be the only source of undelivered ranges.** The first design let the owner report its own skips. But
  the gateway also drops packets, for a wrong source address or a failed write, and those would have been acknowledged as
  delivered. It now echoes every range, and the owner applies the echoes to its copy of the account with the same code.
- **The cost is at the agent.** It holds one round trip of packets, and everything during a failover.
- **Overload loses upstream packets all the same.** When the servers are starved, gaps outlast `gap_timeout`: 147,000 to
  533,000 packets in six runs of `overload.toml` at 1.5 and 2 times its rates, all counted and none acknowledged.
