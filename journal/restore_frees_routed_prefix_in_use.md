# A restore with only gateways freed a routed prefix in use

**Found by** a model that wrote none of the code.

**Symptom.** A connected site got a routed prefix after the backup. After a restore without servers, another subscriber got that
prefix at once.

**Cause.** Gateways exported no routed prefixes.

**Fix.** Holders and standbys export the prefixes of their notices. A change of prefixes raises no epoch, so they also export
the revision that they have read, and the latest copy wins. Epochs that differ by a restore's margin decide instead, because
their revisions may be those of two clusters. Replaced prefixes go into quarantine.

**Cost.** The management protocol has the new fields `routed_prefixes` and `notice_revision`.

**Limit.** A gateway of an earlier version exports none. A gateway does not know whether a prefix came from a CoA, so such a
prefix is restored as an ordinary setting.

**Tests.** `RestoreTest.TakesRoutedPrefixesFromAGatewayUnlessItsNoticesAreOlder`,
`tests/faults/restore_frees_routed_prefix_in_use.py`.
