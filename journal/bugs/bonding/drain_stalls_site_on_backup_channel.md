# A move stalled a site on its backup or metered channel

**Found by** a model that wrote none of the code.

**Symptom.** A site's geostationary channel had been dead for 15 s. SIGTERM of its owner delayed packets by 1.35 s, and by 0.75 s in 15c68c6.

**Cause.** A new term cleared every stall, and the agent gave the new owner the dead channel's round trip. Both ends sent on it until it timed out, and then
[waited for its probes](sparse_load_sends_on_backup_channel.md).

**Fix.** A channel that the agent has probed for over 1 s longer than another stays stalled in the next terms until a receipt confirms it. The scheduler
does not wait for it, and the settings have no round trip for it. An owner's failure stalls all channels at about the same time, so they still resume at once.
A channel on which nothing has arrived in the term gets no extra round trip for its probes. The added delay is now 69 to 91 ms.

**Cost.** A channel that recovers with the move is used one round trip later. An agent of 15c68c6 still stalls as it did in that release.

**Tests.** `FieldReportTest.ANewTermDoesNotWaitForAChannelThatHadFailed`, `tests/faults/ownership/drain_stalls_site_on_backup_channel.py`.
