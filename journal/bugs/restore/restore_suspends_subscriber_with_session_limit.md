# After a restore, a subscriber was suspended by its own session

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1`, a site that was offline in the backup was suspended if a gateway started over 10 s
after `stackbond-radius`. It was locked out for up to 60 s.

**Cause.** A restore deletes the accounts, so "already logged in" seemed to refer to a session of another access server. The
Accounting-On that ends the earlier sessions waits for every gateway.

**Fix.** That rejection is ignored until the Accounting-On is acknowledged. A subscriber whose latest answer was that rejection is
asked about again before its Start, so the new session gets its settings.

**Cost.** A session of another access server suspends nobody until then. Such a rejection of an offline subscriber reads one more
key.

**Tests.** `AuthorizationTest.IgnoresTheSessionLimitUntilAccountingOnIsAcknowledged`,
`AccountingTest.AsksAboutASubscriberAtItsLimitBetweenAccountingOnAndTheStart` and
`tests/faults/restore/restore_suspends_subscriber_with_session_limit.py`.
