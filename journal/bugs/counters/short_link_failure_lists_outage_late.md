# The outage of a short link failure started after the loss

**Found by.** A model that wrote none of the code.

**Symptom.** The holder's switch port forwarded nothing for 0.3 to 0.45 s. Packets were lost from 0.01 to 0.20 s, but the listed outage
started at 0.13 s or later. At 500 packets per second, 25 to 36 per bundle were in no counter and in no outage.

**Cause.** The holder started a handover while it was cut off. That record has the age of the last accounted time, and waited for TCP's
retransmission. The standby subtracted the age from the time of arrival. It did the same with a heartbeat.

**Fix.** The standby converts a heartbeat's send time to its own clock, with the smallest offset of the last 16 heartbeats. A handover
was sent after the last heartbeat. If it reports an outage, or arrives over 50 ms after that send time, its age counts from there.

**Options that lost.** A send time in the record changes the stream format. The witnesses' times depend on the hosts' wall clocks, and
would list outages for drains.

**Cost.** The outage of a delayed handover starts up to about 200 ms before the loss. A delayed drain can list an outage without loss.
No format changes, and the fix also works with a holder of the previous release.

**Tests.** `OutageStartTest.PrecedesTheFailureAlthoughTheHandoverArrivesLate`; `tests/faults/counters/short_link_failure_lists_outage_late.py`.
