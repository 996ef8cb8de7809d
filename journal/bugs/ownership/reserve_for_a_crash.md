# The reserve for a crash was given away or too small

**Found by** a model that wrote none of the code, with `server_restart_gives_away_reserve`, `reserve_misses_largest_server` and
`idle_bundle_refused_beside_drained_server` in `tests/faults`.

**Symptom.** Admitted sites had no service after one crash. An idle bundle got `server_full` although a drained server had room.

**Cause.** Each server applied (N-1)/N to itself alone. A restarted server filled up while its former bundles used the others' reserve,
and small servers reserved too little for a large one. Only orphans and stalls could fall back to a drained server.

**Fix.** A coordinator lowers all bidders' limits in proportion until the group fits without its largest server, and the award carries the
winner's limit. A plain check of the sum would not do, because concurrent coordinators see the same bids and would each use the free slots.
The member records would not do either, because a reload does not change them. A resumption may fall back like an orphan.

**Test.** Three `JoinAuction` transcripts, and the scripts.

**Cost.** A group with unequal `max_bundles` admits fewer sites: 6 instead of 10 with limits of 9, 3 and 3. One optional field in an award.
