# Disks within the documented 100 ms let a takeover exceed 1 s (open)

**Found by** a tester, a model that wrote none of the code. With 90 ms for each `fsync` at all three members, a gateway's crash stalled its sites for
1.4 to 2.0 s in 2 of 3 runs. Two later runs had 1.09 and 1.03 s.

**Cause, from one log.** The standby's read and commit were so late that a third gateway, which had no replica, committed first. The standby's head
start in `StandbyRole::get_takeover_time` does not follow the ledger's latency.

No fix has been tried, and it has no test. The tester proposes to add the measured commit latency to the other gateways' delay.
