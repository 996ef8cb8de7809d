# A handover to a gateway of 15c68c6 counts forwarded packets twice

This bug is open.

**Found by** a model that wrote none of the code. A handover without loss counted 2 to 14 of a site's packets as delivered and as
`unconfirmed`, at 150 packets per second.

**Cause.** Read, not traced. The previous holder stores the counts of forwarded packets at the witnesses, for the case that its successor
fails. A gateway of 15c68c6 does not retire that source, and adds the counts that the witnesses return.

**Possible fix, not tried.** Store those counts only if the successor is known to retire them.

**Test.** `tests/faults/handover_to_earlier_release_counts_twice.py`, which is expected to fail.
