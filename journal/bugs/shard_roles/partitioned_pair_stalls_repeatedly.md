# Two partitioned hosts stall their sites repeatedly

**Found by** a model that wrote none of the code.

**Symptom.** One of three hosts had stopped its server and gateway, and the other two were partitioned. In 80 s, a site stalled
14 times, for 12 s in total and once for 4 s (TIME-3, GATEWAY-2). With c5158f62, half of the sites carried nothing instead.

**Cause.** The evicted server registers again every 8 s. Each of two servers is a majority of the other's monitors in
`FailureDetector::evict_if_agreed`, so either can win. By reading, `HolderRole::allow_takeover` then moves the shards to the winner.

**Failed attempt.** A server that had registered again waited 1.5 s before it evicted a member that had not answered it. In one run, the
missing packets fell from 249 to 26, but a site still stalled for 3.4 s in total. It was not merged.

**Test.** `tests/faults/shard_roles/partitioned_pair_stalls_repeatedly.py`, which is expected to fail.
