# A holder that resumes during its takeover reorders downstream flows

**Found by.** A model that wrote none of the code. It is still open.

**Symptom.** The holder's host cannot reach the ledger, and its gateway pauses for 0.47 to 0.49 s. Packets of the next 70 ms arrive after
later ones. It showed in two of two runs with 128 shards, in none of two with 32, and once in 99 random rounds.

**Cause.** Read, not traced. The holder probably renews its lease when it resumes, restores its routes and forwards newer packets.
`AcquiringRole::poll()` drops only the packets that the standby queued before the last grant, and later releases the others.

**Fix.** The fix of [resumed_holder_reorders_downstream.md](resumed_holder_reorders_downstream.md) covers longer pauses. Not tried: if the
previous holder got a grant after the takeover began, drop and count the queue up to the end of that lease.

**Test.** `tests/faults/short_holder_pause_reorders_downstream.py`, which accepts both results.
