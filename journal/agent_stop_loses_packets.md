# An agent's restart lost upstream packets that were in no counter

**Found** as a limit in the documents, and reproduced by a model that wrote none of the code: after SIGTERM in an outage of 2 s, 606 of 869
packets were counted.

**Cause.** The agent discarded its queue and its unacknowledged packets at an exit and at the end of a session.

**Fix.** After the stop signal it reads no more packets, and runs for up to 4 s until all are acknowledged. At the end of a session it drops
its queue, and the next session reports those drops.

**Cost.** A stop takes a round trip longer under load, and 4 s in an outage.

**Still open.** An outage that outlasts the 4 s, and the packets in flight when the group ends a session. The agent cannot know which of those
arrived, so reporting them as drops would count delivered packets twice. The next session would have to tell the gateway the previous one's last
sequence number, from a state file after a restart. That needs a new frame and a new field of the stored account, and was not built.

**Tests.** In `tests/faults`: `agent_restart_loses_uncounted_packets`, and `agent_restart_in_long_outage_loses_packets`, which is expected to fail.
