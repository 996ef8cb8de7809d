# Reports showed health or faults that were not there

**Found by.** A tester, a model that wrote none of the code.

**Symptoms and fixes.** Each report inferred a state that it had not asked for.

| Symptom | Cause | Fix |
|---|---|---|
| `status` counted a standby that could not take over. | A gateway was ready without a ledger quorum or a trunk. | It reports both, and such a standby protects no shard. |
| `top` and `show loss` omitted the loss of bundles without an owner. | The gateway's scan had rows only for bundles with a term. | Every bundle with an account has a row. |
| `show bundle` called a site idle while its gateway had no path to the core. | The diagnosis did not have that input. | The findings `no_core_path` and `gateway_unreachable`. |
| A server that was stopped for maintenance raised `StackbondScrapeFailed`. | The rule knew only failed processes. | It allows as many silent targets as processes are stopped. |
| `status` and `web` failed without a quorum, when they are needed most. | They used linearizable reads. | They read the layout from any member, report `ledger_unavailable`, and query the processes. `status` exits with 1. |

**Tests.** `GroupHealth.StandbyThatReachesNoServerProtectsNoShard`, `GroupActivity.IncludesTheLossOfABundleWithoutAnOwner`,
`Diagnosis.BlamesAFaultOfTheGatewayOnNoSite`, `alert_rules`, `tests/faults/status/reports_need_ledger_quorum.py`.
