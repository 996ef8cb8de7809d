# The manual against the promises of 0.4.0

Commit 0248d3c6 shortened most pages. A model that wrote none of the code compared the result with the promises of 82f11e3b
and with the removed text. It ran nothing, and checked only some of the restored statements against the code.

## Restored

| Subject | Statements |
|---|---|
| Commands and files | The two timeouts, errors for unknown keys, a reload that drops no bundle, `key generate` without overwriting, the services' sandbox |
| Subscribers and pools | The formats of names, labels, prefixes and imports, refused ranges, `pool remove`, a CoA that survives an import |
| RADIUS | No wait for a server, what `status` reports, figures that never fall, Accounting-On at the first start, the precedence of blocks |
| Sites | Enrolment's attempts and refusals, what a profile cannot set, the quota's last day, a join within 1 s of a line's return |
| Monitoring | The alerts' delay, the states of a bundle, counters that never fall, logs that block nothing, a capture during a handover |
| Hosts | Concurrent drains, the return to cells, incompatible versions, the content of `secrets.backup`, a zone's peers and losses |

Statements that `--help` or `src/api/openapi.json` has were mostly left there. The thresholds of diagnoses and problems, which
were no promises, are only in `src/operations`.

## Corrected

- Only four services have a watchdog, not all.
- Traffic without a quorum, a handover's order and shards under overload now have the conditions of the guarantees.
- `ledger remove-member` needs the new `ctl.toml` first, a subscriber that is added again needs a new `agent.toml`, and
  `init` keeps a removed host's files.
- Outages are counted for at most 1,024 regions and pairs of a region and a carrier.

## Not restored, because the code or the measurement changed

| At 82f11e3b | Now |
|---|---|
| A bundle far above its fair share gets two thirds of it. | A third |
| `init` gives a gateway one thread per 3 Gbit/s. | One per 2.4 |
| With faults at the peak, 99.2% arrives and stalls last 0.8 s. | 98.5% and 1.3 s, on a slowed machine |
| A rolling restart under 40,000 sites loses nothing and stalls for 110 ms. | One of three runs lost nothing, and stalled for 695 ms. |
| 30,000 dials in 5 s are answered within 1 s. | In 20 s. The run with 5 s was invalid. |
