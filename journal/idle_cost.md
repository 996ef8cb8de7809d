# The cost that does not depend on the traffic

## Problem

In `efficiency.toml`, etcd and the control threads took 0.80 CPUs: etcd 0.55, the servers' control threads 0.13, and the ledger clients
0.12. The threads' scheduler statistics showed why: etcd woke 7,950 times per second, and a control thread 200 times, at about 100 us each.
Figures are from real processes on an idle 32-vCPU EPYC, one run each, unless they say otherwise.

## etcd alone

Five members without clients, all variants at the same time on a busy machine:

| Raft heartbeat | `GOMAXPROCS` | Timer slack | CPUs | Wake-ups per second |
|---|---|---|---|---|
| 25 ms | 2 | 50 us | 0.134 | 5,100 |
| 40 ms | 2 | 50 us | 0.109 | 4,150 |
| 40 ms | 2 | 1 ms (chosen) | 0.074 | 2,400 |
| 40 ms | 1 | 1 ms | 0.054 | 1,550 |

Go's monitor thread sleeps for 20 us at a time after each wake-up, which the slack lengthens. Five ticks of 40 ms give an election timeout of
200 to 360 ms, where eight of 25 ms gave 200 to 375. One thread per member was rejected, because a dial storm needs about four CPUs over five members.

## The group

| Step | etcd | Control threads | Clients | Sum |
|---|---|---|---|---|
| Before | 0.55 | 0.14 | 0.11 | 0.80 |
| The settings above; probes and account checkpoints at common times; heartbeats and status reports in step | 0.25 | 0.09 | 0.07 | 0.41 |
| A busy shard writes four times as many accounts every 2 s; gateways probe every 300 ms | 0.18 | 0.08 | 0.03 | 0.29 |

The last run also had one thread per gateway instead of two, and so fewer clients. The parts of each step were not measured alone.

Heartbeats fall into step without a common clock: a server that gets a request sends its own at once if they are due within half an
interval. Multiples of the monotonic clock would have gained the same in the lab and nothing on real hosts.

## Idle sites

40,000 idle sites on 24 servers took 1.51, 1.60 and 1.97 CPUs in all, in three runs of successive builds, against 2.6 before.
The target of 1.5 is missed. The last run had the longest window, 15 s, and its excess was not traced. Workers took 1.05 in the first, for 57,000 keepalives per
second, and two thirds of their time is in the kernel. A longer keepalive interval would delay an idle orphan's new term by as much,
and was rejected. Sending the keepalive on a channel that enters at the owner might save 0.1, and is not built.
