# A gateway's drain lost the packets of an owner without the ledger

**Found by.** A model that wrote none of the code.

**Symptom.** A drain lost and counted 2.2 s of a bundle's downstream packets, while only its owner's host lacked the ledger.

**Cause.** A detached owner learned the successor only from the ledger. Its terms timed out, and the bundle had to move.

**Fix.** After 75 to 150 ms it sends `resume` to every other gateway thread, as in the
[search after a takeover](owner_without_ledger_keeps_replaced_holder.md). The successor answers, and the terms continue.

**Cost.** A slow handover sends two signals to each gateway thread for each worker.

**Tests.** `HolderSearchTest.OwnerFollowsAHandoverWithoutTheLedger`; `tests/faults/shard_roles/gateway_drain_drops_packets_of_owner_without_ledger.py`.
