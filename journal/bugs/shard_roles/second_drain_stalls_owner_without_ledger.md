# An owner without the ledger followed only the first handover

**Found by.** A model that wrote none of the code.

**Symptom.** The second drain of a shard stalled the owner's bundles for 1.3 to 1.5 s.

**Cause.** After a search, the owner's copy of the ledger still named the first holder. At the next handover the owner took that
gateway for the successor, and did not search.

**Fix.** An address that a search has contradicted names no successor until the ledger changes it.

**Test.** `tests/faults/shard_roles/second_drain_stalls_owner_without_ledger.py`.
It failed in four of seven runs before the fix, and in none of nine after it. Both versions sometimes lose and count one or two packets.
