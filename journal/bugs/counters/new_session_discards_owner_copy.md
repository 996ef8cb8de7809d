# A session that ended during a failover lost its counts

**Found by.** The simulator, once its checker no longer excused loss at a gateway that survives (seeds 501384, 502074).

**Symptom.** A site restarted while its gateway was paused or cut off. Up to 500 ms of delivered upstream packets were neither counted
nor billed.

**Cause.** The owner discarded its exact copy of the account with the session, so the standby continued from its delayed replica.

**Fix.** An owner that has both consecutive epochs closes the old session in its copy and presents that with the first claim.
Gateways need no change, because the copy names the new session.

**Cost.** The first claim of such a session carries the account.

**What remains.** If the owner changes too, the last deliveries of the session stay uncounted (504203, 504755, 505169). The replaced
holder reports only downstream totals.

**Test.** `GatewayCountersTest.NewSessionKeepsTheOwnersCopyForTheGatewaysSuccessor`.
