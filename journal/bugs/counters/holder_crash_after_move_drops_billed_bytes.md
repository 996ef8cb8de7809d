# A holder's crash after a move drops billed bytes

**Found by.** A model that wrote none of the code.

**Symptom.** An owner's trunks stalled for 1.3 s, and its bundles moved. A later crash of only the holder left 9 to 12 kB of each
moved bundle unbilled.

**Cause.** The previous owner's last checkpoint arrived after the new owner's claim, so only the gateway's account had those bytes.
The successor takes the maximum of its delayed replica and the owner's copy, and each lacked other bytes.

**Fix.** The gateway repeats `ClaimAccepted` when it adds such bytes, from a checkpoint or from a rejected claim. The owner raises
the bytes of earlier terms in its copy. A server of an earlier release ignores the repeat.

**Cost.** One record for each late checkpoint. The bytes are still lost if the holder crashes before that record has left it.

**Tests.** `FinalBytesTest`; `tests/faults/counters/holder_crash_after_move_drops_billed_bytes.py`.
