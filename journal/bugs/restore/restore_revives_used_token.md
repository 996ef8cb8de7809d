# A used token enrolled again after a restore without servers

Found by a model that wrote none of the code.

**Symptom.** A token that was used after the backup was valid again, for any router.

**Cause.** Only the servers have a copy of a subscriber's key and token.

**Fix.** If a gateway has counted traffic of a subscriber that has no key in the backup, its token is marked as used, and the command
names the subscriber. Without a gateway, or for a token that replaces a key, no process knows of the enrolment, so it is lost like any
other change since the backup. Invalidating all tokens would strand every router that has been shipped and not yet connected.

**Test.** `RestoreTest.KeepsATokenUsedIfAGatewayHasCountedItsSitesTraffic`.
