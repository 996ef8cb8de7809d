# Its orphans' searches get a slow winner evicted

**Found by** the model that fixed it, on separate hosts, in a trial that admitted more of the sites' searches.

**Symptom.** After a zone's crash, the slowest host won 1,650 orphans and was evicted 1.5 s later. The last orphan resumed after 4.8 s. Without that trial, the same host's orphans were the last by 0.3 s.

**Cause.** Each waiting orphan sends about 50 requests a second, which all reach its winner. The control thread read up to 8,000 of them per iteration, but only 64 events of each worker.
The claims that would have ended the searches waited among those events, and so did the workers' status, without which a server answers no heartbeat.

**Fix.** Between two polls, the thread routes at most 512 of its peers' requests for stale data and stall reports, and counts the others as `overload`. Joins are not limited.

**Cost.** A dropped request waits for the site's next probe.

**Test.** `OrphanAuction.ThreadThatIsBehindDropsSearchesAndKeepsJoins`.
