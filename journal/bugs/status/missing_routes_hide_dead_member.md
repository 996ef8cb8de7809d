# A remembered failure of the routes hid a dead member

**Found by.** `lag_member_loss_counted_as_delivered` on a host with much steal time. Its `excess_count=16` was no failure: those packets precede the detection, and a
passing run has them too. `status` reported missing routes instead of the dead member.

**Cause.** BFD had flapped, so the gateway's routes had failed before it lost its roles. Without a role it cannot test them, and remembers the failure for up to 30 s.
That state came before `partial`, which the link probes were still measuring. This is inferred from the log, and reproduced in a unit test.

**Fix.** The status says `partial` whenever the link returns probes and has dead flows. A dead member can also be what breaks the BGP session.
