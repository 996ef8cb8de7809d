# An aborted handover replayed old packets

Found by a model that wrote none of the code. After a ledger stall of 2.2 s in a drain, packets arrived 1.8 s after their successors.

**Cause.** The successor dropped its output queue at the abort, but not the packets that waited in the sequencer for the previous holder. A timeout released them after a takeover.

**Fix.** Leaving a role rejects every earlier packet, wherever it waits, and ends the wait for that forwarder. See [flow_history.md](../../flow_history.md), also for the cost.

**Tests.** `aborted_handover_replays_old_packets`, and the ledger stalls of the `handovers` plans.
