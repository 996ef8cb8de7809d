# The lab on many hosts

## Problem

One machine has one clock, no disk latency and no network. The checker, however, wants all events of a site in one place and
in order, a run carries tens of millions of packets, and only some tens of MiB could be collected from the hosts. Faults are
applied from outside, so their times are known only afterwards.

## Options

| Option | Verdict |
|---|---|
| Site and core each record runs of sequence numbers and digests, and the merge matches them | Not built. Early skips and stalls would be measured across two clocks, and the merge would be a second checker. |
| Each host keeps a full history and checks it once the faults are known | Not built. A wrong fault list could not be corrected after the hosts are gone. |
| The core forwards whole packets to and from the site hosts | Not built. It doubles the bytes on the network. |
| The core regenerates each packet from its fields; the site host checks packets and records the rest | Chosen. A record has about 230 bytes per site, and the merge reuses the checker. |

`SiteRecorderTest` checks each history both whole and through a record, and requires the same verdict. Wall clocks are not
used for time 0: probes measure the offsets of monotonic clocks, with an error of 2 to 13 ms in these runs.

## What real hosts found

All figures are from real processes on virtual machines, one run each. [performance.md](../docs/performance.md#many-hosts)
has the passing runs.

**A second owner that was none.** The first run, on 11 hosts, reported 13 violations of `single_owner`. The site attributed
every data header that it received to its own bundle. With real sockets, a released source port goes to another site while
an old owner still probes it. The checker now compares the bundle. The one-machine lab never reuses an address, so it could
not show this. None recurred in the later runs, which had 56,000 changes of owner.

**gRPC's timers follow the wall clock.** A third of the hosts had their clocks set back by an hour, and 7 s later the ledger lost
power. Those 8 servers never reconnected: 373 orphans missed the 3 s, the worst for the remaining 141 s of the run. Our own
deadlines are all monotonic, so the guess had been that a clock jump is harmless. gRPC 1.51 waits for its reconnection timer
on an Abseil condition variable, whose deadline is a wall-clock time. The client now replaces a failed channel itself. Two
regression tests that replaced only `clock_gettime` passed without the fix, because Abseil calls `gettimeofday`.

The same run showed that a server which has lost only the ledger stayed in the group, so an orphan with two such coordinators
waited without limit. Such a server is now evicted.

**A slow ledger disk and a crash together miss the 3 s.** With every member's disk limited to 100 operations per second, a
step of Raft took 270 to 390 ms. A server that lost power in that time had orphans resume after 2.6 s, and 4 of about 1,700
took 3.2 to 3.5 s. This is not fixed. The suspected causes, none tested: a client sends one partial batch at a time,
abandons a commit after 500 ms, and a coordinator auctions again after 1 s. A disk at 20 operations per second without a
crash broke no promise.

**The network is the cost.** The hosts were connected by tunnels in user space. A server with 1,667 nearly idle bundles moved
24,000 to 27,000 packets per second, for which the tunnel took 1.3 cores and the server 0.5 to 0.7. The first scenarios
offered 1.2 Gbit/s; after the run on 11 hosts they were cut to a tenth.

## 1,000 hosts: no result

1,000 hosts started: 200 servers, 20 gateways and 774 site hosts, for 100,000 sites. The provider builds a tunnel per pair of
hosts on demand, and this layout needs about 195,000. After a minute, 15 hosts still lacked some, so the observer did not start
the run. A second attempt on 984 hosts, without the suspect ones, found three others in that state, and the budget did not allow a third attempt.
The guess had been that probing each path beforehand would be enough. A layout in which each site host dials a few servers
would need a tenth of the paths; it was not built.

## Throughput

The estimate from the fault runs, at 55 us of tunnel per packet, was 110 Mbit/s per server. That was four times too low: the cost
per packet falls with the load. Nine servers carried 70, 110, 160, 230, 330 and 480 Mbit/s each with no violation, at 0.19 to 0.65
Gbit per CPU-second, so no run found their limit. 36 servers at 480 delivered 17.1 Gbit/s and 99.1% downstream, but a site host
lagged by 23 ms at p95, so that run is invalid. A request for 251 hosts had been refused, which fixed the size at 36 servers.

## The ledger

`ledger_benchmark` reached 27,200 commits per second across hosts, against 41,000 on loopback. Its 2,049 watches took 10 s to
start, and on a 2-core client had not started after 30 s, against 0.6 s on loopback. All 24 clients were on one host; the cause
was not found. Real servers, each on its own host, were ready within 10 s of their start, provisioning included.
