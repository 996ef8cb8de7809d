# The agent's status showed `no_gateway` after the stall had ended

**Found by** a model that wrote none of the code, in the fix of `no_refusal_while_gateway_lacks_lease.md`.

**Cause.** An owner now refuses within a term that may continue, and only a new term or a join cleared the refusal.

**Fix.** The agent clears it when it still hears the owner 1 s after the latest refusal. An owner repeats the refusal every 250 ms.

**Test.** `tests/faults/status/agent_status_keeps_ended_refusal.py`.
