# The orphans of one eviction postpone the others

**Found by** the model that fixed it, in a trace of 40,000 sites on separate hosts.

**Symptom.** Eight servers stopped within a few milliseconds, and were evicted after 0.28 to 1.03 s. Of a zone's twelve, the last took 1.0 to 2.3 s.

**Cause.** The first orphans' auctions and searches slowed the heartbeats to 100 ms and more. Each monitor took that for overload, and extended the silence
timeout of the other failed servers by up to 1.5 s. A monitor that inherited such a server when the ring formed again started its clock anew.

**Fix.** A silence that began before an eviction keeps the extension of that time. That includes an inherited target that has ignored the whole survey.
A server that answers afterwards has the full extension.

**Cost.** A live server that falls silent just before another's eviction is not excused by the load that follows. 120 seeds of `stalls` logged 257 evictions with and without the change.

**Test.** `MassFailureTest`. Without the fix, its last eviction follows the first by 750 to 1,450 ms, and with it by at most 400.
