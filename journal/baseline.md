# Baseline

The tag `baseline` is commit `32c45b30bc542eb14f25a62a6cbe86abeccc1983`, the first version in which the main job ran end to
end. Later versions are measured against it. It has no README and no `demo` subcommand, and its `make test` was never run to
the end: it was tagged as soon as the scenarios passed, so that no optimization would be part of it.

All figures are measured on real processes, on a 32-vCPU AMD EPYC virtual machine with Linux 7.3, in runs with no violation.
Each command is `stackbond-lab run SCENARIO --report FILE` with the options shown.

| Figure | Scenario and options | Result | Runs |
|---|---|---|---|
| Gbit per CPU-second | `efficiency.toml --scale 0.1` | 0.292 and 0.303 at 1.5 Gbit/s | 3 on an idle machine. The third, at 0.271, was invalid: the gateway's socket overflowed. |
| Gbit per CPU-second | `busy_hour.toml --scale 0.02` | 0.155 at 1.19 Gbit/s, all bytes delivered | 1, beside compilers |
| One site's goodput | `one_site.toml` | 78.4 Mbit/s with one CUBIC flow | 1, beside compilers |
| Join time | `busy_hour.toml --scale 0.02` | p50 63 ms, p99 647 ms, max 819 ms | The run above |
| Orphan stall | `owner_crash.toml --scale 0.02 --traffic-scale 0.2` | p50 561 ms, max 754 ms, 34 orphans | 1, beside compilers. An earlier attempt at a load average of 56 was invalid. |

The p99 of the join time is the geostationary round trip. The two efficiency figures differ because 24 nearly idle servers
wake once per packet, and their heartbeats and etcd cost the same at any load.
