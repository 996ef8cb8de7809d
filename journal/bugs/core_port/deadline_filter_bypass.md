# The deadline filter could be bypassed unnoticed

**Found by:** a model that wrote none of the code.

**How it showed:** By reading: a tc filter with a lower priority, or a tcx program, could end the classification first. In a
time namespace the filter compared the deadline with another clock. A frozen gateway could then write after its successor.

**Cause:** The gateway checked only that its filter was attached.

**Fix:** The filter counts the packets that it judges. If two successful writes in a row do not raise the count, the port
discards its probes, so the thread stops writing and its shards move. The deadline is converted with
`/proc/self/timens_offsets`. A changed route never bypassed the filter, because the sockets are bound to the device.

**Tests:** `IpLinkTest.ReturnsNoProbeWhileAnEarlierFilterBypassesTheDeadline`.

**Cost:** A gateway behind such a filter carries no upstream traffic until the filter is removed.
