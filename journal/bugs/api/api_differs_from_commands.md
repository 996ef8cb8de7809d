# The API's answers differed from those of the commands

Found by three models that wrote none of the code. Each row's script has its name.

| Script | Symptom and cause | Fix |
|---|---|---|
| `unconfirmed_restriction_returns_success` | A restriction or a rate got 200 and exit status 0 while no server had the ledger. Only fences were confirmed. | Both wait up to 5 s for the owner's commit, and otherwise give 202 or exit status 1. |
| `usage_by_name_omits_removed_subscriber` | `/v1/usage?name=` had only the name's latest subscriber. | One row for each. |
| `api_site_counters_fall` | `/v1/sites/{id}` dropped the warning of unsaved counters. | It has `warnings`. |
| `api_capture_hides_missed_packets` | A capture dropped the warning of a handover. | The header `Stackbond-Warnings`. |
| `relay_hides_client_and_missed_packets` | `web --api` passed on neither those headers nor its client's address. | It does, and the audit log has that address after the peer's. |
| `web_miscounts_free_addresses` | The capacity includes the bound addresses of manual pools, and was read only after a change of a pool. | It is also read within 2 s of a binding's change. |
| `label_filter_is_refused` | The library split `label=KEY=VALUE` at the last `=`. | The first one counts. |

**Cost.** A new rate or a restriction of a connected site returns after its owner's commit, which the coordinators pace in rounds of 200 ms. Each such request holds one of an API host's 12 contexts
meanwhile. An import does not wait, so its rates and restrictions stay unconfirmed.

The two scripts for the counters and the capture need a recorder that the repository lacks, so those two fixes have no test here.
