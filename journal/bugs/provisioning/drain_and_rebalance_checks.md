# `drain` and `rebalance` decided on wrong figures

**Found by** a model that wrote none of the code.

| Script in `tests/faults` | Symptom | Cause | Fix |
|---|---|---|---|
| `concurrent_drains_withdraw_every_route` | Two drains at once cut off every site. | The write did not depend on the check. | Drains conflict on one lock key, and the loser checks again with the ledger's drain keys. |
| `drain_reports_success_for_old_record` | Success, with nothing drained. | The name matched an evicted record first. | A member takes precedence, and an ambiguous name is an error. |
| `drain_accepts_overfull_peer` | No refusal. | An unsigned subtraction wrapped. | It saturates. |
| `drain_ignores_pending_moves` | No refusal. | The bundles of a running drain were not counted. | They are subtracted from the free slots. |
| `rebalance_ignores_reloaded_limits` | Wrong moves. | The limits came from the member record, and a whole share could be rounded up. | They come from the server's status, and fractions are rounded up first. |
| `rebalance_uneven_beside_drained_server` | An uneven group. | The reserve was computed from the ready servers only. | It counts all bidders, as admission does. |

`drain` and `undrain` also no longer repeat their write after a lost response, which could undo a later command.

**Test.** The scripts, `DrainCommit.ChecksAgainAfterAConcurrentDrain` and `Rebalance.CountsADrainedServerForTheReserve`.

**Cost.** One more key in the ledger.
