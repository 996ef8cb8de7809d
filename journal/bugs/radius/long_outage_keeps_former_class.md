# A Start that probes a silent server keeps its former Class

**Found** as the cost of [an earlier fix](ignored_record_blocks_other_starts.md), and shown on real processes.

**Symptom.** A site connected during an outage of 100 s. Its session had the `Class` of the Access-Accept from before the outage.

**Cause.** The Start went as a probe after 60 s. A Start that may have arrived keeps its `Class`.

**Not fixed.** Until that Start is sent, this outage and `ignored_record_blocks_other_starts` look alike: authorization is silent, and the other
subscriber's records get no response. That script requires the Start within 90 s, without an answer. These options were examined, and not built:

- A repeat of the latest acknowledged record as the probe. In both cases it is about the ignored subscriber, and gets no response.
- Status-Server as the probe. It is optional, so silence proves no outage.
- A retry of the Start with the new `Class`. A server that was paused also reads the first one. If it derives a session's identity from `Class`, that
  session never ends, and counts against `Simultaneous-Use`.
- Ending the session at the first answer, and starting another with the new `Class`. The first one still has the former `Class`.

**Test.** `tests/faults/radius/long_outage_keeps_former_class.py` is expected to fail.
