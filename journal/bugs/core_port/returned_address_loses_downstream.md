# A subscriber that got its former address back lost its downstream at one gateway

**Found by.** A model that wrote none of the code.

**Symptom.** An address went to another subscriber and returned. A gateway that had followed the shard only before those changes
dropped all its downstream packets, in no counter of the bundle.

**Cause.** The fence inserted the address again only if its thread's table lacked it. The kernel's table belongs to the process,
and another thread had replaced and erased that entry.

**Fix.** The fence inserts the addresses with every higher epoch. Routed prefixes need no change, because they expire 3 s after a
gateway has left the shard.

**Cost.** One locked lookup for each address and new epoch.

**Tests.** `EpochFenceTest.RestoresAnAddressThatABundleOfAnotherThreadHadMeanwhile`;
`tests/faults/core_port/returned_address_loses_downstream.py`.
