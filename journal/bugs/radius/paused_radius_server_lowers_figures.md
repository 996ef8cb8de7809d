# A paused RADIUS server overwrote a stopped session with older figures

**Found by** a model that wrote none of the code.

**Symptom.** Two servers shared a database. The first was paused, the second stored the Stop, and the first then applied an Interim-Update
from its socket buffer. The session fell from 1,028,160 to about 410,000 octets for good.

**Cause.** FreeRADIUS's queries keep the last record to arrive, and nothing followed the old one.

**Fix.** The client remembers each server's unanswered Interim-Updates. It repeats the Stop of such a session to that server as its probe, and again
2 s after the server's first response.

**Tests.** `RadiusClient.RepeatsAStopToAServerThatMayHaveQueuedAnInterimUpdate`, `tests/faults/radius/paused_radius_server_lowers_billed_bytes.py`.

**Cost and limits.** Such a Stop arrives up to three times. The list is in memory, so a change of the leader during the pause loses it.
