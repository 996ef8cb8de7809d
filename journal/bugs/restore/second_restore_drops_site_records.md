# The right backup loses outages, data-cap counts and idempotency keys after an outdated one

**Found by** a model that wrote none of the code.

**Symptom.** After an outdated backup and then the right one, a site had no outage and no count, and a repeated request suspended it again.

**Cause.** Fields without a stamp came from the copy of the highest generation, which derived from the outdated backup. The model test expected just that. Likewise,
RADIUS authorizations came from the backup although a member had later ones.

**Fix.** `merge_site_records` unites the outages and the requests, and takes each interface's highest count. `key_rules.cpp` has one rule for every key, and
a copied key comes from the latest ledger that has it. `MergeRuleTest` fails for a key in the sources or a field of `BundleRecord` that has no rule.

**Test.** `RandomRestoreTest` (`check_site_reports`), `MergeRuleTest`, `tests/faults/restore/second_restore_drops_site_records.py`.
