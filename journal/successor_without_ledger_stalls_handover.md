# A successor that alone loses the ledger stalls its handover

**Found by.** A model that wrote none of the code. It is still open.

**Symptom.** The standby's host lost the ledger just before the holder's SIGTERM. The holder exited, and the third gateway never served.

**Cause.** Read, not traced. A holder with a quorum closes its link after `handover_timeout`, before the successor aborts. It becomes idle
and exits, and the takeover [waits for votes](standby_without_ledger_blocks_takeover.md).

**Fix.** A handover now [needs a successful request](handover_to_standby_without_ledger.md) of the standby, and the script passed two of two
runs. The cause remains if the ledger is lost between that request and the commit. Not tried: the holder waits for the abort.

**Test.** `tests/faults/successor_without_ledger_stalls_handover.py`, which accepts both results.
