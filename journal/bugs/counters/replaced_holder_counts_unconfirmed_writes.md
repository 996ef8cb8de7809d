# A replaced holder counted delivered packets as `unconfirmed`

**Found by** the simulator: seeds 1569 and 22829 of `handovers`.

**Cause.** The commit of an aborted handover applied when the ledger returned. The holder settled its writes as soon as it read that record, within a millisecond of their probes' return.

**Fix.** A replaced holder stops writing, and leaves its role once those writes have a verdict or its path is unusable. No write can then wait in the kernel, so the delay of 500 ms before
its next offer is gone. The reduced plan failed with 16 of 120 seeds before, and with none now (simulated).

**Cost.** The holder reports its positions one round trip of the probes later.

**Test.** The stored plan `aborted_handover_replaces_writing_holder`.
