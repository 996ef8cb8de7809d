# A second takeover lost a bundle's write bound

**Symptom.** In `zones` seed 2010100056, an owner skipped 34 upstream packets that no gateway had written (simulated).

**Cause.** After a takeover, the bundle had only a write bound and no position, because its owner still waited for the cut-off predecessor. The holder lost its lease and was
replaced too. Its `PositionReport` had only the bundles with a position, so the next owner's term had no bound.

**Fix.** A holder has written nothing for a bundle without a position, and reports that bundle's bound.

**Test.** The stored plan `second_takeover_loses_write_bound`. It failed with 4 of 150 seeds before, and with none after.
