# A power failure of all hosts overwrote a listed outage

**Cause.** An outage without a known start had the start 0. It thus overlapped every earlier entry of that gateway, and was merged into the first.

**Fix.** Such an outage overlaps only an entry that contains its end.

**Tests.** `OutageListTest.OutageWithoutAStartOverwritesNoEarlierOne` and `power_failure_erases_listed_outages`.
