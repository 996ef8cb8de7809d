# A handover to a gateway of 15c68c6 counts forwarded packets twice

**Found by** a model that wrote none of the code. A handover without loss counted 2 to 14 of a site's packets as delivered and as
`unconfirmed`, at 150 packets per second.

**Cause.** The previous holder stores the counts of forwarded packets at the witnesses, for the case that its successor
fails. A gateway of 15c68c6 does not retire that source, and adds the counts that the witnesses return.

**Fix.** Those counts use keys with a high bit, which 15c68c6 ignores as those of unknown bundles. The totals cover the successor's failure
([forwarded_packets_counted_twice.md](forwarded_packets_counted_twice.md)).

**Cost.** If the connection of a handover to 15c68c6 breaks, the packets in it are only in the listed outage.

**Test.** `tests/faults/handover_to_earlier_release_counts_twice.py` failed three runs of three before the fix, and passed three after it.
