# A change of a subscriber's record discarded an accepted session

**Found by.** The simulator: the `silent_refusal` of seed 140001261.

**Symptom.** A site restarted 1 s after it had got a routed prefix. Its session was accepted, and carried nothing for 3.3 s.

**Cause.** An owner accepts a pending session without a commit, and does not watch the record. The commit of the promotion failed on the
old revision, and the record in its result replaced the owner's copy with that session. The agent's next request normally repairs that
after 750 ms. In this seed the owner had lost its gateway by then.

**Fix.** After a conflict the owner keeps its pending sessions, unless the epoch or the site's key has changed. Whoever ends a
subscriber's sessions raises the epoch.

**Test.** `OperatorChangeTest.DoesNotDiscardTheSessionOfARestartedSite`.
