# A freed address was given out first

Found by a model that wrote none of the code.

**Symptom.** A new subscriber got an address 151 s after its removal, beside 65,000 unused ones.

**Cause.** Only a cursor remembered what had been used. An explicit address did not move it, and a restore reset it.

**Fix.** The allocator skips an address that has a history. When no other is left, it searches the half of the free addresses that were
freed first, then half of the rest. That costs one more read for an allocation. An address whose history was pruned counts as unused.

**Tests.** `HistoryTest.GivesOutUnusedAddressesFirstAndThenTheOneThatWasFreedFirst`, `tests/faults/provisioning/freed_address_is_given_out_first.py`,
`tests/faults/restore/restore_gives_freed_address_first.py`.
