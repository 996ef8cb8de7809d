# A former owner discarded its counts before it could reach a holder

**Found by.** Seed 731006192: a site loses power, its holder crashes, and its owner is cut off and evicted. An MTU mismatch then keeps every trunk down for 66 s. 200 bytes were unbilled, and delivered packets counted as lost.

**Cause.** Only the former owner had the last counts. It kept its final account for 30 s from the bundle's removal, whether or not a holder was reachable in that time.
The checker's [wider excuse](checker_excuses_and_their_proofs.md) covered this combination of faults.

**Fix.** The account expires only after 30 s without a new attachment, at whose end the shard's holder is reachable. Otherwise it stays for another 30 s. The limit of 65,536 accounts per worker still bounds the memory.

**Tests.** That seed in `Simulator.PassesRegressionSeeds`, and the plan `evicted_owner_reaches_no_holder`.
