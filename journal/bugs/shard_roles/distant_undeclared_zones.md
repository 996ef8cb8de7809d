# Distant hosts without declared zones collapse

**Symptom.** A review's `zones_steady.toml` puts 12 servers and 6 gateways into three groups 30 ms apart, after their start, with its own relay and no `zone`. It offers 1 Gbit/s to 1,200 sites.
Real processes, one run each:

| Commit | CPUs | Delivered down | Violations |
|---|---|---|---|
| About 145f81bc, `-O1` | 24 | 56% | `resume_time` 435, `silent_refusal` 1 |
| About b7855088 | 32 | 42% | `resume_time` 615, `unbilled_bytes` 103,532 |
| The same, beside the next run | 16 | 8% | Also `sequence_order` 3, `uncounted_loss` 123,753 and `overcounted_loss` 470. The relay was up to 213 ms late. |
| f5f03d77 | 16 | 23% | An invalid run, with `uncounted_loss` 4,980 |

**Known.** Most loss is `no_owner`, and trunks disconnect. Many standbys are removed at the same moments, so several TCP connections stall together. Joins are refused with `timeout` from
the first second, because the measured round trip rises by only 4 ms a second. With the lab's own `[zones]` and declared zones, 40,000 sites pass at 6 Gbit/s.

**It is a regression.** In the review's run of release 0.3.0, the promises held with this scenario.

**Not known.** Why the connections stall, and which commit before f5f03d77 began it.
