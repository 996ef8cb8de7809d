# The agent counts and enforces data caps

## Problem

Nothing kept a cellular SIM under its monthly cap. With DSL down, one download used 50 GB in 4.5 hours.

## Who counts

| Option | Verdict |
|---|---|
| The owner, from the channel's datagrams | Not built. It misses upstream losses, TCP's repeats, the router's own traffic and the fallback, and each change of owner would need a handover. |
| The agent, from its datagrams plus headers | Not built, for the same traffic. |
| The agent, from the kernel's counters of the interface | Chosen. It is what the carrier counts, and no failure in the group touches it. |

The state file has the count with the kernel's counter and a hash of the boot and the interface, so a restart loses nothing, and a reboot loses what was not
written. Writing at each 0.5% of the count bounds that by a share of the count, and not of the quota. 50 GB then take under 2,000 writes. The ledger
follows in steps of 2% of the quota, and when a site falls silent. 40,000 sites that each use up a cap cause 0.8 commits per second (computed).

The file has the time of the count, and no period. The count restarts when a period has begun since that time. A changed reset day, or a router that
boots in 1970, thus resets nothing.

## Pacing

| Option | Verdict |
|---|---|
| A constant rate on the channel | Not built. 50 GB are 154 kbit/s. That adds nothing to a DSL line, and the ordered stream would wait for it. |
| A token bucket of one day's share | Not built. It needs state in the file, and a site whose DSL fails on day 20 could not use what it has saved. |
| A line through the period, one day ahead | Chosen. It is a function of the count and the time. |

Below the line a channel is unrestricted. Above it, the channel gets the policy `rationed`, a tier below `backup`. While only such channels work, the flow
queue limits transfers to the remaining bytes per remaining time. The reserve and `calls_only` are that state with the rate 0, so three features share one
mechanism. The owner applies the limit by its own view of the channels. If the agent sent a limit when it saw its DSL fail, each failure would first
spend up to a second at the channel's full rate.

## Results

In `data_cap_is_exceeded`, curl downloads at 80 Mbit/s through an owner's crash and a power cut (real time, once, on a busy machine). With a cap of 200 MB,
`ip -s link` shows 0.9% more, and the agent's count is 0.34% below that. An irtt call then moves to the capped channel without loss.

A call is any UDP flow below a rate, so many slow flows pass `calls_only`: four upstream flows of 250 kbit/s did in the simulator. A limit on their sum
would cut an office's calls, and is not built.

The script later reported lost call packets, and the first guess was the link's queue. The irtt server had dropped them itself: by default it accepts bursts of
five packets, and a failover delays upstream packets by about 120 ms. Its log had 35, 37 and 29 drops in runs that lost 35, 37 and 29. It now runs with `-i 0`.
