# Two routers in the simulator, and what the checker excuses

Supersedes "Kept" and "Counters that are still wrong" of [stricter_checker.md](stricter_checker.md).

**Problem.** The core was one prompt IPv4 router, which kept a block's last route while its gateway ran. No seed could show a late router, a fault of one
family or a dead member of a link aggregate. With such faults, 91 of 150 drain plans and 17 of 150 core plans failed on the code of that time.

## Which packets an outage excuses

| Option | Result |
|---|---|
| Intervals from each router's routes | With two routers, two families and hash buckets, an interval excuses the packets that did arrive too. |
| The core records each downstream packet's gateway and whether it arrived (chosen) | Exact. Real runs have no such event, and assume the holder. |

A hash-bucket fault is judged only after the probes' documented detection time. Until then the model lets subscribers' upstream packets reach the router and
drops only the probes, which is the boundary "a drop inside the core". Without that, 30 of 600 core plans had `acknowledged_lost`. My first window began at the
fault's start; seed 359 had its router off for most of it, so any other fault now restarts it.

## The excuses, against the closed list

| Excuse | Decision |
|---|---|
| A ledger that is slow by 100 ms or loses 10% of its responses counted as having no quorum. | Removed. It has a quorum. The same 1,500 seeds had 9 late ones with and without it. |
| Uncounted packets from the holder's first fault in its whole tenure, less up to 1.2 s and 2 ms per site, until 1 s after the takeover, extended over all outages | Narrowed to 100 ms before a crash, or 600 ms beside another fault, until the takeover. It had hidden seed 810000204. The checkpoint's age remains for a crash beside the loss of most servers (seed 2380). |
| The same, removed altogether | 11 of 1,500 seeds fail. Those that I reduced have a holder that hands packets to a dead or cut-off owner and crashes before its next report. Any copy on another host has such a window. |
| The last deliveries of a site that lost power in a listed outage | Narrowed to runs in which a server failed beside the gateway ([proof](counter_rows.md#what-cannot-be-known), which I checked). Without it, 10 of 1,500 seeds fail. |
| A link failure of under 50 ms | Added, as a boundary. It was most of the wrong counters. |
| No working ingress server; no path; a link with 10% loss or 100 ms | Kept. They define "no working one is left", and follow from the faults alone. |
| Upstream bytes of `unconfirmed` packets are not billed. | Kept. The alternative bills packets that may never have left. |
