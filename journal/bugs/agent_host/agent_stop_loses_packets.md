# An agent's restart lost upstream packets that were in no counter

**Found** as a limit in the documents, and reproduced by a model that wrote none of the code: after SIGTERM in an outage of 2 s, 606 of 869
packets were counted.

**Cause.** The agent discarded its queue and its unacknowledged packets at an exit and at the end of a session.

**Fix.** After the stop signal it reads no more packets, and runs for up to 4 s until all are acknowledged. At the end of a session it drops
its queue, and the next session reports those drops.

**Cost.** A stop takes a round trip longer under load, and 4 s in an outage.

**Second fix,** for an outage that outlasts the 4 s and for the packets in flight when the group ends a session. The agent cannot know which of
those arrived, but the account does. Each owner's attachment now has a `CountMark`: the low bits of the count of all earlier sessions. The agent
adds what it numbered and reported, compares the sum with the next session's mark, and reports the difference as queue drops. A stopped agent
leaves these figures in `stackbond0.state.uncounted`, which the next one deletes. No stored account or trunk record changed.

**Cost.** From a bundle's second session on, each term has one more datagram. Older agents ignore the three bytes.

**Limits.** The agent reports only its certain drops if the gateway failed between the two marks, because the account may then lack delivered packets.
So it does if the server is older or has counted nothing yet. A crash of the agent leaves no file.

**Tests.** `UncountedPacketsTest`; in `tests/faults`, `agent_restart_loses_uncounted_packets` and `agent_restart_in_long_outage_loses_packets`.
