# The agent's status showed `no_quorum` after the stall had ended

**Found by** a model that wrote none of the code, in the fix of [status_keeps_ended_refusal.md](status_keeps_ended_refusal.md).

**Symptom.** An owner was paused while the ledger was down, and then continued its term. The status kept the refusal until the next term.

**Cause.** That fix cleared only `no_gateway`. Other servers refuse a stalled site with other reasons, in a term that may continue too.

**Fix.** The agent clears any refusal of a resumption when it hears the owner 1 s later and has no stall. The refusal of a changed key
or of one channel's join stays.

**Cost.** None.

**Tests.** `tests/faults/ownership/refusal_outlasts_continued_term.py`, `tests/faults/status/agent_status_keeps_ended_quorum_refusal.py`.
