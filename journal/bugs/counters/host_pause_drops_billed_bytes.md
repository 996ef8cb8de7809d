# A pause of the owner and the holder drops billed bytes

**Found by** a model that wrote none of the code.

**Symptom.** One host's server and gateway paused for 1 s. At 100 kB/s, 7 to 9 kB that a site had received were not billed
(RADIUS-12). No process had ended. c5158f62 does the same.

**Cause.** By reading: the successor starts from its delayed replica, which has no `ended_term`. `Forwarder::handle_claim` therefore
cannot take the bytes from the previous owner, and the previous holder reports none.

**Failed attempt.** The replaced holder's `PositionReport` carried its byte totals, and the successor added its own bytes to them. The
script passed, but in 4 of 9 pauses a site was billed 30 to 48 kB more than it had received. It is not known whether the change caused
that excess, so it was not merged.

**Test.** `tests/faults/counters/host_pause_drops_billed_bytes.py`, which is expected to fail.
