# Sessions were lost while RADIUS servers were silent

Found by a model that wrote none of the code.

**Symptom.** With two silent servers, three of seven sessions were reported. Four addresses never were.

**Cause.** One thread recorded sessions and waited for responses, so it read the sessions once in 24 s.

**Fix.** The exchange runs on another thread. A response acknowledges only the state that its request had, so that of an
Interim-Update does not delete a session that has stopped since. It costs one thread start per batch.

**Tests.** `AccountingTest.RecordsSessionsWhileAnExchangeBlocks` and `tests/faults/radius/outage_loses_sessions.py`.
