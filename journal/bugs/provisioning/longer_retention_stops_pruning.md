# Raising the retention stopped all pruning

Found by a model that wrote none of the code, with a simulated date.

**Symptom.** After `history prune --retention-days 730`, no daily usage snapshot, outage or request key expired for 330 days.

**Cause.** The highest horizon so far also served as the mark of today's run.

**Fix.** The day of the latest run has its own field. While the horizon is behind, a jump of over a week that only one clock shows still deletes nothing.

**Tests.** `HistoryTest.PrunesDailyAfterARiseOfTheRetention`, `Faults.longer_retention_stops_pruning`.
