Found by two models that wrote none of the code.

**Symptom.** One of three ledger members had a slow or hung disk. With 300 ms per `fsync` at a follower, a gateway's SIGTERM lost up to 90
packets, and 600 joins got 378 to 2,107 refusals and took up to 4.5 s. A gateway's crash stalled its sites for up to 3.0 s beside a hung
follower, and 2.8 s beside a leader with 220 ms.

**Cause.** Clients judged their member by a probe that needs no disk, and by commits of any latency. Nothing moved the leadership.

**Fix.** While its watches are silent, a client adds a linearizable read to each probe, and moves to a member that answers it much sooner.
A leader whose own writes are slow passes the leadership to the fastest voter. [slow_ledger_disks.md](../../slow_ledger_disks.md) has the options.
In the testers' scripts, four restarts then lost nothing, ten crashes stalled for 0.55 to 0.81 s, and joins took at most 0.5 s.

**Tests.** `HungDiskTest` and `DiskComparisonTest`; in `tests/faults/ledger_members`, `slow_member_stays_leader.py`,
`slow_member_disk_stalls_gateways.py` and `slow_member_disk_refuses_joins.py`.

**Cost.** An idle etcd needs about 30% more CPU time. The supervisors' status has one more field.

**Open.** A server needs about 200 ms to leave its member, and refused 2 to 4 of 600 joins meanwhile, which the sites repeated. The last
script bounds that. Sending each late commit to a second member would avoid it, at twice the load on a ledger that is slow as a whole; that was not built.
The leadership moves only after about 2 s, and only between members of this release.
