# A bundle stayed without an owner for good

**Found by** a model that wrote none of the code. After an earlier stall move, an agent restarted during a stall. The ledger then named a live
server that lacked the bundle, and every join timed out.

**Cause.** A new session kept the record's `is_stall_move`, so the coordinator told the unchanged owner that it had been replaced. Nothing
repaired such a record. A resignation that met an operator's change was not repeated, which led to the same state.

**Fix.** A new session clears the flag, and the notice needs a different owner. A release is repeated while the record names the server.
A coordinator marks each request that it sends to the recorded owner. If that server lacks the bundle, it reads the record and resigns, at most
200 times a second. The Spin model has the step.

**Cost.** One field in `SiteRequest`, which older servers ignore.

**Tests.** The `Fenced` transcripts, `tests/faults/ownership/agent_restart_in_stall_leaves_bundle_unowned.py`.
