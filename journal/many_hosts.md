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

All figures are from real processes on virtual machines, one run each. [figures_of_0_2_0.md](figures_of_0_2_0.md#many-hosts)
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
took 3.2 to 3.5 s. [slow_ledger_disks.md](slow_ledger_disks.md) has the causes. A disk at 20 operations per second without a crash
broke no promise.

**Two gateways shared one deadline filter.** The first one-machine test of a takeover on listed hosts reported 459 acknowledged
packets as lost. Its gateways had two addresses of one device and the same Geneve port. A filter is identified by that port, so a
restarted gateway replaced the other's filter with its own expired one, and the other confirmed packets that the kernel had
dropped. Matching the address too was rejected: after a crash and a change of address, a stale filter would stay attached. The second
gateway now refuses to start.

**The network is the cost.** The hosts were connected by tunnels in user space. A server with 1,667 nearly idle bundles moved
24,000 to 27,000 packets per second, for which the tunnel took 1.3 cores and the server 0.5 to 0.7. The first scenarios
offered 1.2 Gbit/s; after the run on 11 hosts they were cut to a tenth.

**A gateway's takeover is slower at full size.** With 4,000 sites its flows stalled for 741 ms at the median, and with 40,000 for
1,122 ms and at most 1,625 ms, including the flows' interval of 100 ms. The checker found no violation, but little margin to the 1.5 s is left.

## 1,000 hosts

1,000 hosts started: 200 servers, 20 gateways and 774 site hosts, for 100,000 sites. The provider builds a tunnel per pair of
hosts on demand, and this layout needs about 195,000. After a minute, 15 hosts still lacked some, so the observer did not start
the run. A second attempt on 984 hosts, without the suspect ones, found three others in that state, and the budget did not allow a third attempt.
The guess had been that probing each path beforehand would be enough.

With `dialed_server_count = 4`, a link to one core instead of all, and 24 servers, 1,000 hosts need about 6,500 paths. All had
answered 9 s after the observer started. Starting the hosts took 10 minutes and 187 of the run's 270 core-hours, and
copying the records back took another 22, so there was one run. It was valid, with a generator lag of 59 ms at most, and one join on a
satellite channel took 1,026 ms. The hypervisor withheld 1.9 of one server host's 4 cores on average, and the slowest server-side join
took 779 ms; whether that server served the late join is not recorded.

## Throughput

The estimate from the fault runs, at 55 us of tunnel per packet, was 110 Mbit/s per server. That was four times too low: the cost
per packet falls with the load. Nine servers carried 70, 110, 160, 230, 330 and 480 Mbit/s each with no violation, at 0.19 to 0.65
Gbit per CPU-second, so no run found their limit. 36 servers at 480 delivered 17.1 Gbit/s and 99.1% downstream, but a site host
lagged by 23 ms at p95, so that run is invalid. A request for 251 hosts had been refused, which fixed the size at 36 servers.

The next question was what limits a host. Plain TCP between two hosts carried 0.4 to 1.7 Gbit/s whatever their size, and an 8-core host
received 2.7 Gbit/s from six. The limit is per pair and per host, not per core, and each packet to another peer costs more than each byte.

| Layout, 2 servers and 1 gateway | Offered Gbit/s | Result |
|---|---|---|
| Four 1-core site hosts | 0.6 | 100%. A site host used 0.63 of its core, a server host 1.25. |
| Four 4-core site hosts, the first run on new hosts | 1 | 41%, invalid |
| The same after touching 400 MiB per core | 1 | 99.4%. A virtual machine's first access to a page is slow. |
| The same without touching memory | 2 and 3 | 82% and 40%, invalid by lag; the hypervisor withheld up to 1.9 cores of a site host |
| Sites on the servers' hosts, each dialing its own server | 1.5 | 80%, limited by the one gateway's host. The lag was 2.7 ms at p99, against 12 to 38. |

Site hosts of their own would have needed about 1,000 cores for 60 Gbit/s, and one lagging host invalidates a run. The last layout needed 435, with
each server fed by seven gateways so that no pair exceeds 0.3 Gbit/s. It delivered 58.9 of 62 and 62.9 of 67 Gbit/s on the only
two tries. It says nothing about forwarding between servers. At those loads some trunks were so congested that owners resigned their bundles:
117 of 20,000 in the last run, with 11,038 packets lost and counted.

That layout stops at 32 servers. From reading the code, not from a run: in a larger group a round of bids includes the ingress servers of only
its first auction, so most owners would be elsewhere, and all pairs of hosts would carry traffic.

## The ledger

`ledger_benchmark` reached 27,200 commits per second across hosts, against 41,000 on loopback. Its 2,049 watches took 10 s to
start, and on a 2-core client had not started after 30 s, against 0.6 s on loopback. All 24 clients were on one host; the cause
was not found. Real servers, each on its own host, were ready within 10 s of their start, provisioning included.

## Loss counters after a gateway fault

A record had only each site's totals, so the merge could not tell a packet that was sent to a dead gateway from one that a gateway failed to
count, and it checked neither. A record now has 29 bytes for each missing packet before compression, and the observer records the shards' holders.

Two runs of 150 s on 75 hosts with 220 cores passed with no site unchecked. They were the only two, and took 35 core-hours.

| Seed | Down: offered, missing, counted | Up: missing, counted | Stall of the gateways' flows, p50 / max | Join max |
|---|---|---|---|---|
| 881 | 2,695,718, 12,303, 4,882 | 741, 888 | 680 / 888 ms | 924 ms |
| 882 | 2,697,852, 9,487, 4,907 | 409, 685 | 676 / 898 ms; 1,046 ms with a server | 968 ms |

These stalls include the flows' interval of 100 ms. Nearly all counted packets are `unconfirmed`, which may include delivered ones. The checker
accepted the other downstream packets as lost with a dead host or link. This core follows the ledger and has no BFD, so it sends there until the takeover,
and the runs say nothing about the 300 ms of a router.

In the first run 1,729 joins were refused with `timeout`, and in the second 3,730 were refused. Every channel was still accepted within 1 s. The
namespaces of one machine showed no refusal with 4,000 sites; the cause was not traced.

## Gateway faults at full size

These runs, recorded in commit c1c5718a, used `lab/scenarios/many_hosts_faults.toml` with `duration_s = 150` and `workers = 2`: 40,000 sites, 24 servers, four Geneve
gateways and 0.13 Gbit/s, on 75 virtual machines with an MTU of 9,000. Neither had a violation, and every site's loss counters were checked.

| Seed | Faults of the gateways | Longest stall |
|---|---|---|
| 881 | Two losses of power, a pause, and two partitions, one also from the core | 828 ms |
| 882 | A silent loss of power, a pause, a one-way partition, and a loss of power together with a server | 968 ms |
