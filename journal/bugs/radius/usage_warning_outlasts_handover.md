# A planned handover caused 15 s of "RADIUS accounting is delayed"

**Symptom.** A usage query that met a handover made `status` warn for 15 s, which delayed each step of a rolling restart.

**Cause.** The leader guessed from a timer when the failed subscribers had been answered.

**Fix.** It records which subscribers' latest query has failed. The warning starts when a repeat fails too, and ends with the last such
subscriber's answer. A repeat reads the shards' holders again.

**Tests.** `UsageFailures`. The audit's observer no longer ignores that warning.
