# Lost packets were in no counter after two failovers

**Found by.** The simulator (seeds 27102471 and 412008664 at 15c68c6), and on real processes a tester, a model that wrote none of
the code.

**Symptom.** A holder was cut off for 1.6 s and its successor crashed soon after. About 500 ms of packets had reached the first
holder and were in no counter. The same happened when a gateway was stopped while it was cut off.

**Cause.** A holder compares an earlier holder's total with its own account, less what it has read itself. After a second
takeover, the account also had the packets of the holder in between, which hid the difference. A stopping gateway waited only 2 s
for a witness, and not at all if it did not know that it was replaced.

**Fix.** A takeover notes how much of each account the failed holder had inherited, and older totals are compared with that. The
ledger's checkpoint has three new optional fields for it. A stopping gateway waits for a witness until its shutdown timeout.

**Cost.** A gateway that reaches neither the ledger nor a server can take 10 s to stop.

**What remains.** The inherited count does not survive a third change of holder, because the standby's records cannot carry it
without a new stream version, which would end rolling upgrades. A gateway that is killed while cut off destroys the only copy of
its counts. In both cases `show bundle` lists an outage that covers the packets.

**Tests.** `GatewayCountersTest.*`, `tests/faults/counters/double_failover_loses_uncounted_packets.py`.
