# An owner without the ledger does not search for the successor of a silent holder

**Found by.** A model that wrote none of the code. It is still open.

**Symptom.** The owner's host cannot reach the ledger, and the holder on another host pauses for 2 s. The bundle stalls for 1.7 s.
Its upstream packets of that time are lost as `unconfirmed`: about 165, against 4 to 7 with the ledger.

**Cause.** Read, not traced. `TrunkSet::handle_tick()` searches only if the holder reports no lease or has detached the owner. The
bundle moves instead. Its next owner lacks the position, and skips what the site has retained.

**Fix.** None was tried. The [search](owner_without_ledger_keeps_replaced_holder.md) could also start when the holder is unreachable.

**Test.** `tests/faults/holder_pause_drops_upstream_without_ledger.py`, expected to fail.
