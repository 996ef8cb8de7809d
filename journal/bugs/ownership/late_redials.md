# A site redialed late or never

**Found by** a model that wrote none of the code.

| Script in `tests/faults` | Symptom | Cause | Fix |
|---|---|---|---|
| `resume_is_late_after_uplink_flap`, `redial_delay_grows_with_uplink_flaps` | Up to 109 s from `resume` to service. | The channels of a refused bundle take turns, and each flap left an empty turn. | Later channels move up when one gives up its turn, or gets no answer within 1 s. |
| `agent_repeats_retired_request_forever` | Only `timeout` refusals, for ever. | The group ignores a retired request as a replay, and an agent without a session never made another. | It replaces a request that is 3 s old at its fourth `timeout`. |
| `slow_join_with_dual_stack_name` | Joins of up to 4.75 s. | Up to 24 unroutable IPv6 records came in a row. | A family without a route is skipped, and otherwise the families alternate. |
| `partial_dns_failure_erases_ipv4_addresses` | No dial for 30 s. | `getaddrinfo` hides the failure of one family's query. | A family that has vanished is queried alone, and stays unless the answer is negative. |

Replacing the request at the first `timeout` would be simpler. A busy group sends that refusal while the acceptance is on its way, however,
so a dial storm would need two commits for each site.

**Test.** The scripts, `Redial` in `tests/subscribers`, and `UplinkTest.AlternatesBetweenItsRoutableFamiliesAndUsesItsOwnDeprecatedAddress`.

**Cost.** An agent whose name has one address family makes five more lookups in its first 31 s.
