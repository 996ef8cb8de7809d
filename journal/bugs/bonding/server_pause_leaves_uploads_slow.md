# Some uploads stay slow after the servers have paused

**Found by** the measurements in [worker_overload.md](../../worker_overload.md).

**Symptom.** All servers pause for 2 s under load. Five seconds later, about 0.5% of the sites still wait for over 200 ms at a time
upstream. In one longer run, that fell to 0.1% after about 17 s. Without the pause, no site waits.

**Cause.** A receipt stated when the worker read a datagram, so the site took the server's queue for its channel's and lowered its capacity estimate.
Simulations with 500 and 2,000 sites do not show the symptom, probably because a simulated worker reads its backlog in no time.

**Fix.** The ring's BPF program records the arrival time in the two bytes that were padding, and the sockets without a ring use `SO_TIMESTAMPNS`. A tunnel
record adds up the delays, which takes two bytes, and the receipt's age includes them. A time before the socket was last empty is ignored, as after a step
of the wall clock or in a time namespace. TCP channels have no arrival times.

On four CPUs of a busy machine, 11 sites were stalled before the fix (one run), and 0.2 and 0.04 after it (two runs).

**Risk.** A site's timeouts no longer include a server's standing queue. One valid pair of runs just above the capacity of one CPU delivered 95.2% without the
delay and 97.5% with it, at a p99 call delay of 84 and 52 ms. The machine was busy, so that shows only the absence of a gross regression. The CPU time of the
timestamps was not measured.

**Runs before the fix.** Real processes on five CPUs, one run each. The profiles and the three servers on one CPU are those of `dense_server_pause.toml`.
After a pause, 50 more sites dial. Stalled sites are counted upstream, 5 to 10 s after the pause.

| Sites | Mbit/s down, up | Paused for 2 s | Delivered down | Stalled sites | Checker |
|---|---|---|---|---|---|
| 2,000 | 220, 18 | Nothing | Not recorded | 0 | No violation |
| 2,000 | 220, 18 | Servers | 98% | About 10 | No violation |
| 3,000 | 330, 27 | Servers | 93% | About 15 | No violation |
| 3,000 | 330, 27 | Servers and gateways | 93% | About 15 | No violation; 7 packets counted as `gap_timeout` |
| 3,000 | 1,000, 80 | Nothing | 92% | 0 | No violation |
| 1,000 | 2,500, 200 | Nothing | 80% | 0 | No violation |
| 5,000, dialing in 12 s | 555, 45 | Servers | 20% | About 20, and 600 downstream | 10,695 `join_time`, 7,964 `silent_refusal` |

No run had uncounted loss, an unsettled counter, an early skip or an eviction. In the last one, the servers' CPU was already saturated
before the pause, and delivery had not recovered when the traffic ended, 15 s after the pause. The time limits exclude servers
that are starved of CPU. Whether that CPU could carry this load after slower dials was not measured, so an overload that sustains itself is not ruled out.
Gateway faults at 15 Gbit/s were not run again.

**Test.** `tests/faults/bonding/server_pause_leaves_uploads_slow.py` is the second row. With
three CPUs or fewer, the lab falls behind after the pause, and the script reports a failed set-up.
