# A path failure during a handover reordered a flow

**Found by.** The simulator, seed 1002815.

**Symptom.** Downstream packets 65 and 66 of a flow arrived after packet 76.

**Cause.** A new holder releases the forwarded packets before those that the core has sent to it. Its route failed while a slow
link kept the forwarding open. The core returned to the previous holder, whose packets were then the newer ones.

**Fix.** A holder whose path is down during the forwarding drops and counts its own queue.

**Cost.** Those packets are lost instead of late.

**Test.** `ShardRoleTest.NewHolderDropsItsQueueIfItsPathFailsDuringTheForwarding`.
