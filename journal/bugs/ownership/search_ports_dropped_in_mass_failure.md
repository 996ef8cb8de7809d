# A mass failure's searches find no server

**Found by** the model that fixed it, by reading the limiter after a trace on separate hosts.

**Symptom.** After a third of the servers had failed, some sites started their term 1.1 to 1.4 s after its commit, while the servers dropped up to 50,000 datagrams a second as `overload`.

**Cause.** A server admits 2,000 datagrams a second for a former owner from new sources, and 20,000 repeats. Repeats were charged to the first budget first, and so emptied it. A search sends about one
probe from each port, which was then always dropped.

**Fix.** A repeat is charged to its own budget first, and the budget of new sources has a burst of 16,000.

**Cost.** The control threads get about 45% more requests in a zone's failure, which needed [a bound](searches_starve_slow_winner.md). A flood of forged datagrams gets 14,000 more through, once.

**Test.** `RequestLimiterTest.RepeatsOfStaleDataLeaveRoomForNewPorts`.
