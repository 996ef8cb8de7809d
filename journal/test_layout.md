# Fault tests by subsystem, in two targets

## Problem

One directory held 449 scripts, so nobody could select those of a change. `make test` left out 247 tests, and they had not run during the
redesigns of the counters, the core routes, the restore and RADIUS. `tests/audit` was in no target, and two scripts accepted any result.

## Directories

Each script imports `fixture`, and must run directly from the project's root.

| Option | Verdict |
|---|---|
| A symbolic link to `fixture/` in each subsystem's directory | Chosen. No script changes, and Python finds it by itself. |
| `PYTHONPATH` in each script's first line | It edits every file, and `python3 SCRIPT` no longer works. |
| Packages, run with `python3 -m` | No script is directly executable. |
| Labels from a list, in one directory | A second list to maintain, and the directory stays unreadable. |

## Tables of cases

53 scripts became rows of 20 tables, and repeated set-up steps became methods of the fixtures. Pairs of places with six or more common lines fell
from 80 to about 22. The rest share a set-up or a message, and check different promises. Each case is still one CTest test with its former name. CMake reads the
names with a regular expression. Asking each script for them would import Selenium and other modules in every configure step, also for `make build`.

## Intermittent known issues

Each now has a bound of its effect. Real processes on shared CPUs:

| Test | Promise | Measured | Bound |
|---|---|---|---|
| `drain_delays_site_with_slow_channel` | 0.25 s of added delay | 0.22 to 0.29 s in 3 runs | 0.85 s, below the 0.9 to 1.3 s of its fixed bug |
| `mtu_fall_stalls_geostationary_tcp_channel` | 3 s, no loss | 3.3 to 5.9 s and 0 to 22 packets in 8 runs | 10 s and 140 of 1,400 packets |

Repeating a script until its bug shows was rejected: it costs minutes, and still bounds nothing.

## The first run of `make test-long`

244 of 247 tests passed, in 24 minutes on 24 CPUs that compilers shared, with 16% of steal time. The guess that the redesigns had outdated many was wrong.

| Failure | Cause |
|---|---|
| `restore_loses_shard_of_removed_subscriber` | Its set-up assumed that a gateway listens 1 s after its start. It now waits for the port. |
| `lossy_channels_miss_plan_beside_metered_one` | 93.1% of the plan against a limit of 95%. Two runs on quieter CPUs had 98.8 to 99.9%. Unchanged. |
| `router_carrier_loss_acknowledges_lost_packets` | 33 packets in 0.16 s. Inferred: the router's kernel waited for the RTNL lock, which all tests share, before it saw the lost carrier. Unchanged. |

Of the 42 cases of `tests/audit`, 37 passed on such CPUs. Four missed a limit on a stall, and a rolling restart lost counted packets. In those five the test's own sender was 0.14 to
0.7 s late. No case had an error of order, ownership or counters.
