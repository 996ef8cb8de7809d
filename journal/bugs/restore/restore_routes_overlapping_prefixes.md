Found by a model that wrote none of the code.

**Symptom.** After a restore with two of three servers restarted, a subscriber had its former /29 again, although another had the enclosing /28.

**Cause.** The restore compared bindings by their keys, which finds only equal prefixes. A newer pool had the same effect.

**Fix.** The older record loses a prefix that overlaps a pool or another subscriber's, with a warning. The same ends a quarantine.

**Tests.** `RestoreTest.EndsAPrefixThatOverlapsANewerPrefixOrPool`, `tests/faults/restore/restore_routes_overlapping_prefixes.py`.
