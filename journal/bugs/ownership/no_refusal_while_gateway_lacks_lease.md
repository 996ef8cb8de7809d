# A site got neither service nor a refusal

**Found by.** The simulator: seeds 95001371, 96002869, 412005422, 412014655, 413003295 and 413019505.

**Symptom.** After several faults at once, a site waited for up to 4.1 s without being told why.

**Cause.** It was the same in all six. The owner worked, and its gateway had lost both its voters and the ledger. A holder without
its lease answers the trunk's heartbeats and writes nothing, and closes its terms only after 4 s. The site's channels were
answered, so it reported no stall.

**Fix.** An owner whose gateway has confirmed none of a bundle's packets for 1.5 s sends `no_gateway` on every channel, and repeats
it. Agents since 15c68c6 know that datagram. The term continues, so no packet is lost if the lease returns.

**What remains.** A site that sends nothing is told only when the holder closes its terms.

**Test.** `JoinTest.OwnerWhoseGatewayHasNoLeaseTellsItsSite`.
