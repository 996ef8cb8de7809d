# An import with routed prefixes never ended beside other commands

Found by a model that wrote none of the code.

**Symptom.** With one other `subscriber add --routed-prefixes` a second, 250 rows were not stored in 120 s. RADIUS answers with routes, or
with a conflicting address, were applied at 7 to 75 a second.

**Cause.** Taking the route lock made its holder fail, and the holder read the ledger once for each prefix. The authorizer isolated each
unusable answer by bisection.

**Fix.** A process that has lost the lock asks for it for 2 s, then 4 s and so on up to 128 s, and others wait for its release or that
time. The condition on the lock still gives the safety. More than 32 new prefixes are checked with one read. `apply_changes` reports each
unusable answer and applies the others.

**Tests.** `Provisioning.WaitsForAProcessThatHasLostTheRouteLockBefore`, `tests/faults/provisioning/import_with_routed_prefixes_never_ends.py`.
