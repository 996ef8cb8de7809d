# A restore with only gateways freed a routed prefix in use

**Found by** a model that wrote none of the code.

**Symptom.** A connected site got a routed prefix after the backup. After a restore without servers, another subscriber got that
prefix at once.

**Cause.** Gateways exported no routed prefixes.

**Fix.** Holders and standbys export the prefixes of their notices. A change of prefixes raises no epoch, so they also export
the revision that they have read, and the latest copy wins. Epochs that differ by a restore's margin decide instead, because
their revisions may be those of two clusters. Replaced prefixes go into quarantine.
A notice also has the CoA that set its prefixes. Without it, they would become permanent, and the replaced ones free.

**Cost.** The management protocol has the new fields `routed_prefixes`, `notice_revision` and `prefix_override`.

**Limit.** A gateway of an earlier version exports no prefixes. A notice of an earlier version may lack the CoA. A prefix that a
subscriber both got and lost after the backup has no quarantine.

**Tests.** `RestoreTest.TakesRoutedPrefixesFromAGatewayUnlessItsNoticesAreOlder`,
`tests/faults/restore/restore_frees_routed_prefix_in_use.py`.
