# Baseline

The tag `baseline` is commit `4e061ee66be1f65efa272dbd3231607e7a2a7e49`. It is the first commit on which `make demo` and
`make test` were seen to pass on a fresh Debian 12. Later versions are measured against it.

The table also has commit `32c45b3`, the first on which the scenarios ran at all. It precedes every optimization, and the other
journal entries call it *the first version*.

All figures are measured on real processes, on a 32-vCPU AMD EPYC virtual machine with Linux 7.3, in runs with no violation.
Each command is `stackbond-lab run SCENARIO --report FILE` with the options shown. Each cell is one run, beside two other labs
for the baseline and beside compilers for the first version, unless it says otherwise.

| Figure | Scenario and options | Baseline | First version |
|---|---|---|---|
| Gbit per CPU-second | `efficiency.toml --scale 0.1`, three alternating runs on an idle machine | 0.661, 0.665, 0.666 | 0.292, 0.303, and an invalid run at 0.271 |
| Gbit per CPU-second | The same, beside other labs | 0.528 | |
| Gbit per CPU-second | `busy_hour.toml --scale 0.02` | 0.270 | 0.155 |
| One site's goodput | `one_site.toml` | 90.7 Mbit/s | 78.4 Mbit/s |
| Join time p50 / p99 / max | `busy_hour.toml --scale 0.02` | 68 / 651 / 786 ms | 63 / 647 / 819 ms |
| Orphan stall p50 / max | `owner_crash.toml --scale 0.02 --traffic-scale 0.2` | 422 / 534 ms | 561 / 754 ms |

The first row ran commit `dd75c54`, whose server and gateway differ from the baseline's only in names and comments. The second row shows
why only alternating runs can be compared: busy sibling threads make each CPU-second worth less.

The p99 of the join time is the geostationary round trip. `busy_hour.toml` is less efficient at this scale because 24 nearly
idle servers wake once per packet, and their heartbeats and etcd cost the same at any load.
