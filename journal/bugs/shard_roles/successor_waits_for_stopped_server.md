# A successor waited for a server that had stopped

**Found by.** `reboot_stalls_traffic`, which failed in 3 of 13 runs with a downstream delay of 0.54 to 0.66 s.

**Cause.** Read from the code and one run's logs. At a host's shutdown, its server confirmed the suspension of a shard and then left
the group. The successor held the shard's downstream packets until every suspended owner had resumed, or for 500 ms. That server had
no bundle.

**Fix.** The successor waits only for owners that have terms. The script then passed 24 of 24 runs, with at most 0.11 s.

**Test.** `HolderSearchTest.SuccessorWaitsOnlyForOwnersWithTerms`.
