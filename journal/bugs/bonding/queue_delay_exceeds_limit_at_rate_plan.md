# Packets waited for over 3 s at a rate limit

**Found by** a model that wrote none of the code.

**Symptom.** 16 flows exceeded a plan of 0.25 Mbit/s, and packets arrived after 3.5 to 3.6 s.

**Cause.** Only the maintenance, once per second, dropped the packets that had waited for 3 s.

**Fix.** A packet is also checked when it leaves its queue, except in the first 3 s after an outage or the start of a term.

**Cost.** Such a packet is now dropped and counted instead of arriving late.

**Tests.** `FieldReportTest.NoPacketWaitsForOverThreeSecondsAtARateLimit`; `tests/faults/bonding/queue_delay_exceeds_limit_at_rate_plan.py`.
