# Running the whole peak in dilated time

## Problem

The target of 60 Gbit/s needs 110 to 130 CPUs with the generator, and the largest machine has 32. A review ran it with a preloaded
library that slowed `CLOCK_MONOTONIC`. That library left out the BPF programs' clock, the wall clock and etcd, and it kept the slowed
clock ahead of the kernel's. The deadline filter therefore dropped nothing, and the run proved nothing about gateway faults.

## Options

| Option | Result |
|---|---|
| A factor inside `read_monotonic_clock()`, and a conversion at each wait and each BPF map | Not built. About 70 waits and clock readings bypass that function, and gRPC and libstdc++ have their own. Each new one would be a silent error. The daemons would also have a switch that stretches leases. |
| A preloaded library, and a divisor in each BPF program's constants | Not built. It needs a hook in the daemons and an edit of each program. |
| **A preloaded library that also rewrites BPF programs as they load** | Chosen. The daemons are the released binaries and have no code for it. |
| Time namespaces | They have an offset and no rate. |

The slowed monotonic clock is the kernel's divided by the factor, with no origin. A BPF program then needs one division after each
call of `bpf_ktime_get_ns()` or `bpf_ktime_get_coarse_ns()`. That covers the deadline filter, the flood policer and the rings' arrival
times, and any program that is added later. The library is embedded in `stackbond-lab` and loaded from a memory file, so no installed
file can be preloaded by accident.

Two things were not obvious:

- The wall clock must be slowed too. A shard's outages are recorded in Unix time and the checker compares them with the run's time, and
  `SO_TIMESTAMPNS` uses that clock.
- `std::future` and Abseil wait with `syscall(SYS_futex)` and an absolute deadline. On a slowed clock that deadline has already
  passed, so they would spin. The library replaces `syscall()`, which libbpf uses as well.

`tests/time_dilation` checks each kind of wait and each time that the kernel supplies. One run of `tests/run/plain_ip_core.toml`, with
12 sites and a cut core link, gave a longest stall of 394 ms in real time and 390 ms with a factor of 3.

## What it hides

- **The time that work takes.** A thread that needs 1.3 CPUs keeps up, and a backlog after a takeover drains N times too fast. Read
  `busiest_thread_cpus`: above 1, the run would have been an overload. Stalls and delays are lower bounds.
- **etcd's speed.** Go reads the kernel's clock directly. The lab multiplies the heartbeat and the election timeout, so elections
  take their usual time. Commits are N times too fast, and there is no `fsync`: 1,700 orphans cost about 0.1 s at the documented 15,000
  writes a second, and 20,000 cost 1.4 s, but almost nothing here. Compaction runs every 5 real minutes.
- **The kernel's TCP.** The trunks' minimum retransmission timeout is slowed up to the kernel's limit of 200 ms, a factor of 16. CUBIC's
  growth, the SYN timeout and all timers of the bulk TCP sites are real.
- **Caches.** 84 packet threads share a few CPUs, so separate hosts would cost less per packet.

[peak_runs.md](peak_runs.md) has the results.
