# A stopping agent left packets in its device

**Found by** a model that wrote none of the code.

**Symptom.** An agent got SIGTERM in an outage while a flow continued. 904 of the 1,503 packets that entered its device were in a counter.

**Cause.** For [up to 4 s](agent_stop_loses_packets.md) the agent kept its routes and did not read the device. The kernel discarded the
device's queue at the exit.

**Fix.** The agent reads and counts those packets, removes its routes, reads the rest, and saves the count for the next agent, which reports
queue drops. Sending them instead would make each stop under load last 4 s, and end with packets in flight.

The packets that were in the device when a session ended were read, and dropped without a count. The next session reports those too.

**Cost.** A stop under load writes the file of uncounted packets.

**Tests.** `RegressionTest.PacketWithoutASessionCountsAsADrop`, `tests/faults/counters/agent_restart_in_outage_loses_packets.py stopping_agent_leaves_packets_unread`.
